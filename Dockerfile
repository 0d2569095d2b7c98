# docs/hosting.md shows how to build and run this image.
FROM rust:1-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo install --locked --path crates/cli --profile dist --root /output

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates \
    && rm -r /var/lib/apt/lists/* \
    && useradd --uid 10001 muster \
    && install -d -o muster -m 700 /var/lib/muster
COPY --from=build /output/bin/muster /usr/local/bin/muster
USER 10001
# The default data_directory is in this volume.
ENV XDG_DATA_HOME=/var/lib
VOLUME /var/lib/muster
ENTRYPOINT ["muster"]
CMD ["serve", "--config", "/etc/muster/muster.toml", "--log-format", "json"]
