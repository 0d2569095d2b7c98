import { hasSameKey } from './encryption.js';
import { createUnknownOutcome, type ErrorFields } from './errors.js';
import {
  type Channel,
  type ClosedMessage,
  getChannelName,
  getRequestKey,
  type Operation,
  type OwnerMessage,
  type Request,
  type Response,
  type ResultChange,
  type SharedState,
  type TabMessage,
  type WriteKey,
} from './messages.js';
import type { Platform } from './platform.js';
import type { AttachmentStatus } from './state.js';

const UNANSWERED_COUNT_MAX = 10_000;

export interface LinkListener {
  /** The owner has changed, and has none of this client's subscriptions. */
  handleOwner(): void;
  handleState(message: OwnerMessage): void;
  handleChanges(changes: readonly ResultChange[]): void;
  handleAttachment(status: AttachmentStatus): void;
  /** Everything in one message has been delivered. */
  finishMessage(): void;
  handleError(error: ErrorFields): void;
  handleClosure(code: ClosedMessage['code']): void;
}

interface UnansweredRequest {
  readonly operation: Operation;
  readonly onResponse: (response: Response) => void;
  readonly isRestoration: boolean;
  /** The current owner has been sent the request. */
  isSent: boolean;
  retryKey?: WriteKey;
}

/**
 * One client's side of the store's broadcast channel.
 *
 * Invariant: `outbox` has the unanswered requests that the current owner has not been sent, in order.
 */
export class Link {
  private readonly channel: Channel;
  private readonly unanswered = new Map<number, UnansweredRequest>();
  private outbox: number[] = [];
  private nextRequestId = 1;
  private ownerId: string | undefined;
  /** The store and its last write, as the current owner has reported them. */
  private position = { storeId: '', baseId: 0 };
  private readonly barriers = new Map<string, () => void>();
  private closeError: ErrorFields | undefined;

  constructor(
    private readonly platform: Platform,
    private readonly storeName: string,
    private readonly clientId: string,
    private readonly version: string,
    private readonly listener: LinkListener,
  ) {
    this.channel = this.createChannel();
    this.channel.onmessage = (event: MessageEvent<OwnerMessage | TabMessage | ClosedMessage>) =>
      this.receiveMessage(event.data);
    this.postMessage({ type: 'discover' });
  }

  /** The requests of one task travel, and are answered, together. */
  sendRequest(
    operation: Operation,
    onResponse: (response: Response) => void,
    isRestoration = false,
  ): void {
    if (this.closeError) return onResponse({ error: this.closeError });
    if (this.unanswered.size >= UNANSWERED_COUNT_MAX && !isSubscription(operation)) {
      const message = `${UNANSWERED_COUNT_MAX} requests are already waiting for the store`;
      return onResponse({ error: { code: 'limit_exceeded', message } });
    }
    const id = this.nextRequestId++;
    this.unanswered.set(id, { operation, onResponse, isRestoration, isSent: false });
    if (this.outbox.push(id) === 1) queueMicrotask(() => this.flushOutbox());
  }

  /** Resolves once the messages that were sent before this call have been delivered. */
  drainMessages(): Promise<void> {
    const [id, sender] = [this.platform.createId(), this.createChannel()];
    sender.postMessage({ type: 'barrier', id } satisfies TabMessage);
    sender.close();
    return new Promise((resolve) => this.barriers.set(id, resolve));
  }

  /** Fails the unanswered and all later requests. Only a closure of the store is still delivered. */
  stop(error: ErrorFields): void {
    this.closeError = error;
    this.outbox = [];
    // An owner answers every request that it has run before it announces a sign-out.
    if (error.code !== 'signed_out') this.markRetries();
    for (const { operation, onResponse, retryKey } of this.unanswered.values()) {
      const isUnknown = operation.op === 'mutate' && retryKey && error.code !== 'store_deleted';
      onResponse({ error: isUnknown ? createUnknownOutcome(retryKey, error.message) : error });
    }
    this.unanswered.clear();
  }

  /** It also works after `close`. */
  announceClosure(code: ClosedMessage['code']): void {
    const sender = this.createChannel();
    sender.postMessage({ type: 'closed', code } satisfies ClosedMessage);
    sender.close();
  }

  close(): void {
    this.channel.close();
  }

  private createChannel(): Channel {
    return this.platform.createChannel(getChannelName(this.storeName));
  }

  /** The current owner will not answer the requests that it has been sent. */
  private markRetries(): void {
    for (const [id, request] of this.unanswered) {
      if (!request.isSent) continue;
      request.retryKey ??= { requestKey: getRequestKey(this.clientId, id), ...this.position };
      request.isSent = false;
    }
  }

  private flushOutbox(): void {
    if (this.ownerId === undefined || this.outbox.length === 0) return;
    const requests: Request[] = [];
    for (const id of this.outbox.splice(0)) {
      const request = this.unanswered.get(id);
      if (!request) continue;
      const { operation, retryKey, isRestoration } = request;
      requests.push({ id, operation, retryKey, isRestoration });
      request.isSent = true;
    }
    this.postRequests(this.ownerId, requests);
  }

  /** A request that cannot be cloned fails alone. */
  private postRequests(ownerId: string, requests: Request[]): void {
    try {
      this.postMessage({ type: 'requests', ownerId, clientId: this.clientId, requests });
    } catch (error) {
      if (requests.length > 1) {
        return requests.forEach((request) => this.postRequests(ownerId, [request]));
      }
      for (const { id, operation } of requests) {
        const message = `the request ${operation.op} cannot be sent to the store: ${String(error)}`;
        this.answerRequest(id, { error: { code: 'invalid_request', message } });
      }
    }
  }

  private answerRequest(id: number, response: Response): void {
    const request = this.unanswered.get(id);
    this.unanswered.delete(id);
    request?.onResponse(response);
  }

  private postMessage(message: TabMessage): void {
    this.channel.postMessage(message);
  }

  private receiveMessage(message: OwnerMessage | TabMessage | ClosedMessage): void {
    if (message.type === 'closed') {
      this.listener.handleClosure(message.code);
    } else if (this.closeError) {
      return;
    } else if (message.type === 'barrier') {
      this.barriers.get(message.id)?.();
      this.barriers.delete(message.id);
    } else if (message.type === 'owner' && message.ownerId !== this.ownerId) {
      this.markRetries();
      if (message.version !== this.version) {
        const difference = hasSameKey(message.version, this.version)
          ? 'catalog or SDK version'
          : 'encryptionKey';
        return this.listener.handleError({
          code: 'version_mismatch',
          message: `another tab has this store open with another ${difference}; close it`,
        });
      }
      this.updatePosition(message.state);
      this.listener.handleState(message);
      if (!this.closeError) this.changeOwner(message.ownerId);
      this.listener.finishMessage();
    } else if (message.type === 'outputs' && message.ownerId === this.ownerId) {
      this.updatePosition(message.state);
      this.listener.handleState(message);
      for (const output of message.outputs) {
        if ('changes' in output) {
          this.listener.handleChanges(output.changes);
        } else if ('attachment' in output) {
          this.listener.handleAttachment(output.attachment);
        } else if (output.clientId === this.clientId) {
          this.answerRequest(output.requestId, output.response);
        }
      }
      this.listener.finishMessage();
    }
  }

  private updatePosition({ storeId, status }: Partial<SharedState>): void {
    this.position = {
      storeId: storeId ?? this.position.storeId,
      baseId: status?.lastMutationId ?? this.position.baseId,
    };
  }

  private changeOwner(ownerId: string): void {
    this.ownerId = ownerId;
    for (const [id, { operation }] of this.unanswered) {
      if (isSubscription(operation)) this.unanswered.delete(id);
    }
    // The subscriptions go first, so that a write is shown before its response.
    const retriedIds = [...this.unanswered.keys()];
    this.outbox = [];
    this.listener.handleOwner();
    this.outbox.push(...retriedIds);
    this.flushOutbox();
  }
}

function isSubscription(operation: Operation): boolean {
  return operation.op === 'subscribe' || operation.op === 'unsubscribe';
}
