/** One technician's state that is never sent, such as drafts. It is on disk, and equal in all tabs. */

import { useSyncExternalStore } from 'react';

import { useApp } from './context.ts';
import { deleteValues, loadValues, saveValue } from './storage.ts';

export class LocalState {
  private readonly listeners = new Set<() => void>();
  private readonly channel: BroadcastChannel;
  private revision = 0;

  static async load(technicianId: string): Promise<LocalState> {
    const prefix = `technician-${technicianId}/`;
    return new LocalState(prefix, await loadValues(prefix));
  }

  private constructor(
    private readonly prefix: string,
    private readonly values: Map<string, unknown>,
  ) {
    this.channel = new BroadcastChannel(prefix);
    this.channel.onmessage = ({ data }: MessageEvent<[string, unknown]>) => this.showValue(...data);
  }

  readonly subscribe = (listener: () => void): (() => void) => {
    this.listeners.add(listener);
    return () => this.listeners.delete(listener);
  };

  /** Changes with every value. */
  readonly getRevision = (): number => this.revision;

  listKeys(): string[] {
    return [...this.values.keys()];
  }

  getValue<Value>(key: string): Value | undefined {
    return this.values.get(key) as Value | undefined;
  }

  /** Shows `value` at once, and resolves when it is on disk. `undefined` deletes the key. */
  setValue(key: string, value: unknown): Promise<void> {
    this.showValue(key, value);
    this.channel.postMessage([key, value]);
    return saveValue(this.prefix + key, value);
  }

  deleteValues(keys: string[]): Promise<void> {
    for (const key of keys) {
      this.showValue(key, undefined);
      this.channel.postMessage([key, undefined]);
    }
    return deleteValues(keys.map((key) => this.prefix + key));
  }

  private showValue(key: string, value: unknown): void {
    this.values.set(key, value);
    this.revision++;
    this.listeners.forEach((listener) => listener());
  }
}

/** Like `useState`, but the value survives a change of screen and a restart. */
export function useLocalState<Value>(key: string): [Value | undefined, (value?: Value) => void] {
  const { localState, showToast } = useApp();
  return [
    useSyncExternalStore(localState.subscribe, () => localState.getValue<Value>(key)),
    (value) => void localState.setValue(key, value).catch(showToast),
  ];
}
