//! Opens an object store from a setting and the `AWS_*` environment variables.

use std::sync::Arc;

use object_store::ObjectStore;
use object_store::path::Path;

use crate::ConfigError;

/// `text` is the value of `setting`, and must have one of `schemes`. Also returns the URL's prefix.
pub(crate) fn open_object_store(
    setting: &str,
    text: &str,
    schemes: &[&str],
) -> Result<(Arc<dyn ObjectStore>, Path), ConfigError> {
    let refuse =
        |cause: &dyn std::fmt::Display| ConfigError::Invalid(format!("{setting}: {cause}"));
    let url = reqwest::Url::parse(text).map_err(|error| refuse(&error))?;
    if !schemes.contains(&url.scheme()) {
        let expected = schemes.join(" or ");
        return Err(refuse(&format!("the scheme must be {expected}, and is {}", url.scheme())));
    }
    let _ = crate::connections::tls::create_crypto_provider().install_default();
    let variables = std::env::vars_os().filter_map(|(key, value)| {
        Some((
            key.to_str().filter(|key| key.starts_with("AWS_"))?.to_ascii_lowercase(),
            value.into_string().ok()?,
        ))
    });
    let (store, path) =
        object_store::parse_url_opts(&url, variables).map_err(|error| refuse(&error))?;
    Ok((store.into(), path))
}
