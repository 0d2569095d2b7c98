/** The device in React Native's native module, with the interface that the hub has for the one in WebAssembly. */

import { type ErrorFields, MusterError } from '../errors.js';
import type { Confirmations } from '../messages.js';
import type { HubDevice } from '../worker/hub.js';
import { decodeBase64, encodeBase64 } from './base64.js';

/** What `@muster/react-native` implements in Kotlin and Swift. */
export interface NativeModule {
  /** The directory of the stores. */
  readonly directory: string;
  /** `call_bridge` of `sdks/mobile/src/react_native.rs`. */
  call(call: string): Promise<string>;
}

/** A member is missing if it has not changed. */
interface Header {
  readonly error?: ErrorFields;
  readonly id?: number;
  readonly storeId?: string;
  readonly basis?: string;
  readonly status?: object | null;
  readonly confirmations?: Confirmations;
  readonly bytes?: string | undefined;
}

export async function callModule(module: NativeModule, call: object): Promise<[Header, string[]]> {
  const [first = '', ...lines] = (await module.call(JSON.stringify(call))).split('\n');
  const header = JSON.parse(first) as Header;
  if (header.error) throw new MusterError(header.error);
  return [header, lines];
}

/** Its getters return the state after the outputs that it has received. The module does all I/O. */
export class NativeDevice implements HubDevice {
  private header: Header = {};
  private lines: string[] = [];
  private closure: Promise<unknown> | undefined;
  private sendError: Error | undefined;

  constructor(
    private readonly module: NativeModule,
    private readonly id: number,
  ) {}

  /** Waits for outputs or a new state. Returns false once `close` has been called. */
  async receiveOutputs(): Promise<boolean> {
    try {
      const [header, lines] = await callModule(this.module, { method: 'receive', id: this.id });
      [this.header, this.lines] = [{ ...this.header, ...header }, this.lines.concat(lines)];
    } catch (error) {
      if (!this.closure) throw error;
    }
    if (this.sendError) throw this.sendError;
    return !this.closure;
  }

  /** Resolves when the store can be opened again. */
  close(): Promise<unknown> {
    // It fails only if the store is closed already.
    const call = { method: 'close', id: this.id };
    return (this.closure ??= callModule(this.module, call).catch(() => {}));
  }

  handleRequest(request: string): void {
    callModule(this.module, { method: 'send', id: this.id, request }).catch((error: Error) => {
      if (!this.closure) this.sendError = error;
      return this.close();
    });
  }

  addAttachment(draftId: number, offset: number, bytes: Uint8Array, isLast: boolean): void {
    const members = { draft_id: draftId, offset, data: encodeBase64([bytes]), has_more: !isLast };
    this.handleRequest(JSON.stringify({ op: 'add_attachment', ...members }));
  }

  takeOutputs(): string[] {
    return this.lines.splice(0);
  }

  takeBytes(): Uint8Array | undefined {
    const { bytes } = this.header;
    this.header = { ...this.header, bytes: undefined };
    return bytes === undefined ? undefined : decodeBase64(bytes);
  }

  getStatus = () => JSON.stringify(this.header.status);
  getStoreId = () => this.header.storeId!;
  getBasis = () => this.header.basis!;
  getConfirmations = () => JSON.stringify(this.header.confirmations);

  // The module has its own timer, and frees disk space itself.
  getDeadline = () => Infinity;
  handleTimeout(): void {}
  freeDiskSpace = () => false;
  takeSpaceShortage = () => false;
  deferEviction(): void {}
}
