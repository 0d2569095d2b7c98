import type { ArgumentsOf, Client, MusterError, Mutation, SavedWrite } from '@muster/web';
import { useClient } from '@muster/web/react';

import { useApp } from './context.ts';
import { describeError } from './errors.ts';
import type { mutations } from './generated.ts';
import type { LocalState } from './local-state.ts';

/** What a write was about. It is kept because a rejected write's job has often left the tablet. */
export interface WriteTarget {
  jobId: string;
  jobLabel: string;
  /** The checklist step or the part. */
  itemLabel?: string | undefined;
}

/** Saves a write, and resolves to whether it did. */
export type Write = <Arguments extends object>(
  mutation: Mutation<Arguments>,
  values: NoInfer<Arguments>,
  itemLabel?: string,
) => Promise<boolean>;

const TARGET_COUNT_MAX = 2000;
const TARGET_PREFIX = 'target/';

function getTargetKey(mutationId: number): string {
  return `${TARGET_PREFIX}${mutationId % TARGET_COUNT_MAX}`;
}

export function findWriteTarget(state: LocalState, mutationId: number): WriteTarget | undefined {
  const [id, target] = state.getValue<[number, WriteTarget]>(getTargetKey(mutationId)) ?? [];
  return id === mutationId ? target : undefined;
}

/** A target has texts of the server's rows, which only a pending or rejected write still needs. */
export async function deleteDecidedTargets(client: Client, state: LocalState): Promise<void> {
  const keys = state.listKeys().filter((key) => key.startsWith(TARGET_PREFIX));
  const writes = [...(await client.getPendingWrites()), ...client.getRejections()];
  const neededKeys = new Set(writes.map((write) => getTargetKey(write.mutationId)));
  await state.deleteValues(keys.filter((key) => !neededKeys.has(key)));
}

/** Reports the failure of a write, or records its target. It resolves to the id of a saved one. */
export function useWriteTracker(target: WriteTarget) {
  const { localState, showToast } = useApp();
  return async (write: Promise<SavedWrite>, itemLabel?: string): Promise<number | undefined> => {
    const saved = await write.catch((error: MusterError) => {
      const message =
        error.code === 'write_outcome_unknown'
          ? 'This may have been saved. Reload the app, and check before you enter it again.'
          : `Not saved: ${describeError(error)}`;
      console.error(error);
      showToast({ message });
    });
    if (!saved) return undefined;
    const id = saved.mutationId;
    localState.setValue(getTargetKey(id), [id, { ...target, itemLabel }]).catch(console.error);
    return id;
  };
}

export function useWrite(target: WriteTarget): Write {
  const [client, trackWrite] = [useClient(), useWriteTracker(target)];
  return async (mutation, values, itemLabel) =>
    (await trackWrite(client.mutate(mutation, values), itemLabel)) !== undefined;
}

export function createNoteArguments(
  jobId: string,
  body: string,
  isCustomerVisible = false,
): ArgumentsOf<typeof mutations.createNote> {
  return {
    note_id: crypto.randomUUID(),
    job_id: jobId,
    body,
    photo_keys: [],
    is_customer_visible: isCustomerVisible,
    occurred_at: new Date(),
  };
}
