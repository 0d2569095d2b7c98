/** Groups rejected writes by job, and describes them in a technician's terms. */

import { type Client, listCalls, type Rejection } from '@muster/web';
import { useRejections } from '@muster/web/react';

import { useApp } from './context.ts';
import { formatLabel } from './format.ts';
import { type LocalState, useLocalState } from './local-state.ts';
import { findWriteTarget, type WriteTarget } from './writes.ts';

export interface RejectedWrite {
  mutationId: number;
  label: string;
  /** What the technician typed; it can be empty. */
  text: string;
  /** The photo or signature, which the tablet keeps until the rejection is acknowledged. */
  hash: string | undefined;
  isCustomerVisible: boolean;
  explanation: string;
}

/** `jobId` is empty if the job is unknown. */
export interface RejectedWork extends WriteTarget {
  writes: RejectedWrite[];
  /** False if a rejection shows that the job is gone, so that a note would be rejected too. */
  acceptsNote: boolean;
}

/** The ids of the last dismissal. They are acknowledged once it can no longer be undone. */
const DISMISSED_KEY = 'dismissed';

/** The arguments that a technician enters, each with the prefix of its value. */
const ENTERED_ARGUMENTS = {
  body: '',
  resolution: '',
  hold_reason: '',
  title: '',
  reading: 'Reading ',
  quantity: 'Quantity ',
};

/** These need only a job in the technician's region. */
const REGION_MUTATIONS = ['create_note', 'create_follow_up_job', 'add_job_image'];

/** By the codes of `-- else reject:`. */
const EXPLANATIONS: Record<string, string> = {
  entry_changed: 'The entry was changed or deleted before your work arrived.',
  job_reassigned: 'The job was reassigned or changed before your work arrived.',
  no_stock_record: 'Your depot has no stock record for this part.',
};

function explainRejection({ code, mutation, reason }: Rejection): string {
  if (code === 'no_row' && mutation === 'log_part') {
    return reason.startsWith('statement 2 ')
      ? EXPLANATIONS.no_stock_record!
      : 'The job or the part was deleted, or the job left your region.';
  }
  if (code === 'no_row' && REGION_MUTATIONS.includes(mutation)) {
    return 'The job does not exist, or has left your region.';
  }
  if (code === 'no_row' && /^(edit|delete)_note$/.test(mutation)) {
    return 'The note was changed or deleted before your work arrived.';
  }
  const explanation = EXPLANATIONS[code === 'no_row' ? 'job_reassigned' : code];
  if (explanation) return explanation;
  if (code === 'dependency_rejected') return 'A change depended on an earlier, rejected one.';
  if (code === 'claims_changed') return 'Your depot or region changed before your work arrived.';
  if (code === 'discarded') return 'You discarded a change before the server could save it.';
  // PostgreSQL's classes of invalid values and of violated constraints.
  if (/^2[23]/.test(code)) return 'A value is not allowed.';
  return `The server could not save a change (code ${code}).`;
}

export function useRejectedWork(): RejectedWork[] {
  const { localState } = useApp();
  const [dismissedIds] = useLocalState<number[]>(DISMISSED_KEY);
  const workByJob = new Map<string, RejectedWork>();
  // A follow-up job that was never created takes no note, so its work belongs to its parent.
  const parents = new Map<string, WriteTarget>();
  for (const rejection of useRejections()) {
    const { mutationId, code } = rejection;
    // The first call of a transaction says what it is about.
    const calls = listCalls(rejection);
    const { mutation, args } = calls[0] ?? { mutation: rejection.mutation, args: {} };
    const values = args as Record<string, string | null>;
    const target: WriteTarget = findWriteTarget(localState, mutationId) ?? {
      jobId: values.parent_job_id ?? values.job_id ?? '',
      jobLabel: 'Earlier work',
    };
    const { jobId, jobLabel } = parents.get(target.jobId) ?? target;
    if (mutation === 'create_follow_up_job') parents.set(values.job_id!, { jobId, jobLabel });
    if (dismissedIds?.includes(mutationId)) continue;
    const lines = Object.entries(ENTERED_ARGUMENTS).flatMap(([name, prefix]) =>
      values[name] ? prefix + values[name] : [],
    );
    lines.push(...calls.flatMap((call) => (call.args.labels ?? []) as string[]));
    if (values.outcome) lines.push(`Outcome: ${formatLabel(values.outcome)}`);
    const work = workByJob.get(jobId) ?? { jobId, jobLabel, writes: [], acceptsNote: jobId !== '' };
    const isJobGone = code === 'no_row' && REGION_MUTATIONS.includes(rejection.mutation);
    if (isJobGone && jobId === target.jobId) {
      work.acceptsNote = false;
    }
    workByJob.set(jobId, work);
    work.writes.push({
      mutationId,
      label: target.itemLabel ?? formatLabel(mutation),
      text: lines.join('\n'),
      hash: values.hash ?? undefined,
      isCustomerVisible: Boolean(values.is_customer_visible),
      explanation: explainRejection(rejection),
    });
  }
  return [...workByJob.values()];
}

/** Makes the last dismissal final, and hides the rejections `nextIds` until the next call. */
export async function replaceDismissal(
  client: Client,
  localState: LocalState,
  nextIds?: number[],
): Promise<void> {
  const ids = localState.getValue<number[]>(DISMISSED_KEY) ?? [];
  await Promise.all(ids.map((id) => client.acknowledgeRejection(id)));
  await localState.setValue(DISMISSED_KEY, nextIds);
}

/** Fails if another tab has made the dismissal of `ids` final. */
export async function undoDismissal(localState: LocalState, ids: number[]): Promise<void> {
  if (String(localState.getValue<number[]>(DISMISSED_KEY)) !== String(ids)) {
    throw new Error('This dismissal can no longer be undone.');
  }
  await localState.setValue(DISMISSED_KEY, undefined);
}
