import type { Socket, WasmDevice } from '../../wasm/dist/muster_wasm.js';

/** Gives the device its WebSocket and its timer. `onInput` runs after each input from them. */
export class Driver implements Socket {
  private socket: WebSocket | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly device: WasmDevice,
    private readonly onInput: () => void,
  ) {}

  /** Must follow every input to the device. */
  performActions(): void {
    this.device.performActions(this);
    this.startTimer(Math.ceil(this.device.getDeadline() - performance.now()), () => {
      // After a long input, the frames that arrived meanwhile are no silence: they go first.
      this.startTimer(0, () => {
        this.device.handleTimeout();
        this.onInput();
      });
    });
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

  private startTimer(delayMs: number, callback: () => void): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(callback, delayMs);
  }
}
