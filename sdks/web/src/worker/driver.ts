import type { Socket, WasmDevice } from '../../wasm/dist/muster_wasm.js';

/** Gives the device its WebSocket and its timer. `onInput` runs after each input from them. */
export class Driver implements Socket {
  private socket: WebSocket | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** Queues a task behind the frames and requests that have arrived. A timer would wait 4 ms. */
  private readonly tasks = new MessageChannel();
  private isTimeoutQueued = false;

  constructor(
    private readonly device: WasmDevice,
    private readonly onInput: () => void,
  ) {
    this.tasks.port2.onmessage = () => {
      this.isTimeoutQueued = false;
      device.handleTimeout();
      onInput();
    };
  }

  /** Must follow every input to the device. The deadline is due as long as it has work left. */
  performActions(): void {
    this.device.performActions(this);
    clearTimeout(this.timer);
    const delayMs = Math.ceil(this.device.getDeadline() - performance.now());
    if (delayMs <= 0) this.queueTimeout();
    else this.timer = setTimeout(() => this.queueTimeout(), delayMs);
  }

  dial(connection: bigint, url: string): void {
    this.disconnect();
    const reportDisconnection = (reason: string) => {
      this.device.handleDisconnected(connection, reason);
      this.onInput();
    };
    try {
      this.socket = new WebSocket(url);
    } catch (error) {
      // A malformed URL, or ws:// on an HTTPS page.
      return queueMicrotask(() => reportDisconnection(String(error)));
    }
    this.socket.binaryType = 'arraybuffer';
    this.socket.onopen = () => {
      this.device.handleConnected(connection);
      this.onInput();
    };
    this.socket.onmessage = (event: MessageEvent<ArrayBuffer>) => {
      this.device.handleFrame(connection, new Uint8Array(event.data));
      this.onInput();
    };
    this.socket.onclose = ({ code }) => reportDisconnection(`WebSocket closed with code ${code}`);
  }

  send(frame: Uint8Array<ArrayBuffer>): void {
    this.socket?.send(frame);
  }

  disconnect(): void {
    if (!this.socket) return;
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
    this.socket = undefined;
  }

  private queueTimeout(): void {
    if (!this.isTimeoutQueued) this.tasks.port1.postMessage(undefined);
    this.isTimeoutQueued = true;
  }
}
