import { once } from 'node:events';
import { createServer, request as sendRequest } from 'node:http';
import { type AddressInfo, connect } from 'node:net';
import { type Duplex, pipeline } from 'node:stream';

const LOOPBACK_HOSTS = ['127.0.0.1', 'localhost'];

/**
 * The browser's HTTP proxy, which forwards only to loopback. Cutting it stops pages, workers,
 * service workers and WebSockets alike, which Playwright's offline emulation does not.
 */
export class Network {
  private readonly server = createServer();
  private readonly sockets = new Set<Duplex>();
  private isConnected = true;
  /** The open WebSockets. */
  tunnelCount = 0;

  static async start(): Promise<Network> {
    const network = new Network();
    await once(network.server.listen(0, '127.0.0.1'), 'listening');
    return network;
  }

  private constructor() {
    this.server.on('connection', (socket) => {
      if (!this.isConnected) return socket.destroy();
      this.sockets.add(socket.on('close', () => this.sockets.delete(socket)));
    });
    this.server.on('request', (request, response) => {
      const url = new URL(request.url ?? '');
      if (!LOOPBACK_HOSTS.includes(url.hostname)) return response.destroy();
      const upstream = sendRequest(url, { method: request.method, headers: request.headers });
      upstream.on('response', (reply) => {
        pipeline(reply, response.writeHead(reply.statusCode ?? 502, reply.headers), () => {});
      });
      request.pipe(upstream).on('error', () => response.destroy());
    });
    this.server.on('connect', (request, socket) => {
      const url = new URL(`http://${request.url}`);
      if (!LOOPBACK_HOSTS.includes(url.hostname)) return socket.destroy();
      this.tunnelCount++;
      socket.write('HTTP/1.1 200 OK\r\n\r\n');
      const upstream = connect({ port: Number(url.port), host: url.hostname, noDelay: true });
      pipeline(socket, upstream, socket, () => this.tunnelCount--);
    });
  }

  getUrl(): string {
    return `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  setConnected(isConnected: boolean): void {
    this.isConnected = isConnected;
    if (!isConnected) this.sockets.forEach((socket) => socket.destroy());
  }

  stop(): void {
    this.setConnected(false);
    this.server.close();
  }
}
