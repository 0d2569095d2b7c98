import type { Socket, WasmDevice } from '../../wasm/dist/muster_wasm.js';
import { ReconnectDelays } from './reconnect-delays.js';

/** Gives the device its WebSockets and its timer. `onInput` runs after each input from them. */
export class Driver implements Socket {
  private readonly sockets = new Map<bigint, WebSocket>();
  private readonly delays = new ReconnectDelays();
  private timer: ReturnType<typeof setTimeout> | undefined;
  private isTimeoutQueued = false;

  constructor(
    private readonly device: WasmDevice,
    private readonly createSocket: (url: string) => WebSocket,
    private readonly onInput: () => void,
    /** Runs a task after the frames and requests that have arrived. */
    private readonly queueTask: (task: () => void) => void,
  ) {}

  /** Must follow every input to the device. The deadline is due as long as it has work left. */
  performActions(): void {
    this.device.performActions(this);
    clearTimeout(this.timer);
    const delayMs = Math.ceil(this.device.getDeadline() - performance.now());
    if (delayMs <= 0) this.queueTimeout();
    else this.timer = setTimeout(() => this.queueTimeout(), delayMs);
  }

  dial(connection: bigint, url: string): void {
    const reportDisconnection = (reason: string) => {
      this.delays.endAttempt(connection, 'failed');
      this.device.handleDisconnected(connection, reason);
      this.onInput();
    };
    let socket: WebSocket;
    try {
      socket = this.createSocket(this.delays.startAttempt(connection, url));
    } catch (error) {
      // A malformed URL, or ws:// on an HTTPS page.
      return queueMicrotask(() => reportDisconnection(String(error)));
    }
    this.sockets.set(connection, socket);
    socket.binaryType = 'arraybuffer';
    socket.onopen = () => {
      this.delays.endAttempt(connection, 'opened');
      this.device.handleConnected(connection);
      this.onInput();
    };
    socket.onmessage = (event: MessageEvent<ArrayBuffer>) => {
      this.device.handleFrame(connection, new Uint8Array(event.data));
      this.onInput();
    };
    socket.onclose = ({ code }) => reportDisconnection(`WebSocket closed with code ${code}`);
  }

  send(connection: bigint, frame: Uint8Array<ArrayBuffer>): void {
    this.sockets.get(connection)?.send(frame);
  }

  disconnect(connection: bigint): void {
    const socket = this.sockets.get(connection);
    if (!socket) return;
    this.delays.endAttempt(connection, 'cancelled');
    socket.onopen = socket.onmessage = socket.onclose = null;
    socket.close();
    this.sockets.delete(connection);
  }

  private queueTimeout(): void {
    if (this.isTimeoutQueued) return;
    this.isTimeoutQueued = true;
    this.queueTask(() => {
      this.isTimeoutQueued = false;
      this.device.handleTimeout();
      this.onInput();
    });
  }
}
