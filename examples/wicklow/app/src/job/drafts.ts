/** What a technician has typed or drawn for a job, and has not saved. */

import { useQuery } from '@muster/web/react';
import { useSyncExternalStore } from 'react';

import { useApp } from '../context.ts';
import { formatLabel } from '../format.ts';
import { queries } from '../generated.ts';
import { type LocalState, useLocalState } from '../local-state.ts';
import type { WriteTarget } from '../writes.ts';
import { createJobTarget, type Job } from './job.ts';

const TARGET_PREFIX = 'draft-target/';
const DRAFT_KEY = /^(action|note|note-edit|reading|signature)\/(.+)$/;

export type Point = [x: number, y: number];

export interface SignatureDraft {
  signerName: string;
  strokes: Point[][];
}

type Draft = TextDraft | SignatureDraft;

type TextDraft =
  | string
  | {
      action?: string;
      outcome?: string;
      text?: string;
      steps?: string;
      body?: string;
      isVisible?: boolean;
      original?: { is_customer_visible?: boolean | undefined };
    };

export interface OrphanedDraft extends WriteTarget {
  key: string;
  text: string;
  isCustomerVisible: boolean;
  signature: SignatureDraft | undefined;
  discard: () => void;
}

/** Like `useLocalState`, and remembers the job, which can leave the tablet before the draft does. */
export function useJobDraft<Value extends Draft>(
  job: Job,
  key: string,
  itemLabel?: string,
): [Value | undefined, (value?: Value) => void] {
  const [draft, setDraft] = useLocalState<Value>(key);
  const [target, setTarget] = useLocalState<WriteTarget>(TARGET_PREFIX + key);
  const saveDraft = (value?: Value) => {
    setDraft(value);
    if (value === undefined) setTarget();
    else if (!target) setTarget({ ...createJobTarget(job), itemLabel });
  };
  return [draft, saveDraft];
}

function isSignature(draft: Draft): draft is SignatureDraft {
  return typeof draft !== 'string' && 'strokes' in draft;
}

/** Whether the technician would lose anything with `draft`. */
export function hasInput(draft: Draft): boolean {
  return (isSignature(draft) && draft.strokes.length > 0) || getTypedText(draft).trim() !== '';
}

function getTypedText(draft: Draft): string {
  if (typeof draft === 'string') return draft;
  if (isSignature(draft)) return draft.signerName;
  return (draft.text ?? draft.body ?? '') + (draft.steps ? `\n${draft.steps}` : '');
}

/** The text of a note that replaces `draft`. A reading needs the `itemLabel` of its step. */
export function formatDraft(draft: TextDraft, itemLabel?: string): string {
  if (typeof draft === 'string') return `${itemLabel}: Reading ${draft}`;
  return getTypedText(draft) + (draft.outcome ? `\nOutcome: ${formatLabel(draft.outcome)}` : '');
}

/** Its value is true while the draft of a step's reading is a correction. */
export function getCorrectionKey(taskId: string): string {
  return `correction/${taskId}`;
}

/** The checklist steps of `job` for which a reading is being typed. They may have left the tablet. */
export function useDraftedSteps(job: Job): { id: string; label: string }[] {
  const { localState } = useApp();
  useSyncExternalStore(localState.subscribe, localState.getRevision);
  return localState.listKeys().flatMap((key) => {
    const [, kind, id = ''] = DRAFT_KEY.exec(key) ?? [];
    const target = kind === 'reading' && localState.getValue<WriteTarget>(TARGET_PREFIX + key);
    return target && target.jobId === job.id ? { id, label: target.itemLabel ?? '' } : [];
  });
}

/** The keys of the action forms of `job` that `restoreActionDraft` has added to the first one. */
export function useRestoredActionKeys(job: Job): string[] {
  const { localState } = useApp();
  useSyncExternalStore(localState.subscribe, localState.getRevision);
  return localState.listKeys().filter((key) => key.startsWith(`action/${job.id}/`));
}

/** Shows `draft` again. It gets its own form if the first one of `job` is in use. */
export async function restoreActionDraft(
  localState: LocalState,
  job: Job,
  draft: TextDraft,
): Promise<void> {
  const firstKey = `action/${job.id}`;
  const key = localState.getValue(firstKey) ? `${firstKey}/${crypto.randomUUID()}` : firstKey;
  await Promise.all([
    localState.setValue(TARGET_PREFIX + key, createJobTarget(job)),
    localState.setValue(key, draft),
  ]);
}

export function countDrafts(localState: LocalState): number {
  const keys = localState.listKeys().filter((key) => DRAFT_KEY.test(key));
  return keys.filter((key) => hasInput(localState.getValue<Draft>(key) ?? '')).length;
}

/** The drafts whose job is no longer on the technician's list. */
export function useOrphanedDrafts(): OrphanedDraft[] {
  const { localState, showToast } = useApp();
  useSyncExternalStore(localState.subscribe, localState.getRevision);
  const openJobs = useQuery(queries.myOpenJobDetails);
  const closedJobs = useQuery(queries.myRecentlyClosedJobs).rows;
  if (openJobs.status === 'loading' || openJobs.status === 'hidden') return [];
  return localState.listKeys().flatMap((key) => {
    const [, kind, id = ''] = DRAFT_KEY.exec(key) ?? [];
    const draft = kind && localState.getValue<Draft>(key);
    if (!draft || !hasInput(draft)) return [];
    // The key of a reading names its task.
    const target = localState.getValue<WriteTarget>(TARGET_PREFIX + key) ?? {
      jobId: kind === 'reading' ? '' : id,
      jobLabel: 'Earlier work',
    };
    const typedText = getTypedText(draft);
    const isSaved =
      !isSignature(draft) &&
      closedJobs.some((job) => job.id === id && job.resolution === typedText);
    if (isSaved || !target.jobId || openJobs.rows.some((job) => job.id === target.jobId)) return [];
    const isCustomerVisible =
      typeof draft !== 'string' &&
      !isSignature(draft) &&
      Boolean(draft.isVisible ?? draft.original?.is_customer_visible);
    const discard = () => {
      for (const storedKey of [key, TARGET_PREFIX + key, getCorrectionKey(id)]) {
        localState.setValue(storedKey, undefined).catch(showToast);
      }
    };
    return {
      ...target,
      key,
      text: isSignature(draft) ? typedText : formatDraft(draft, target.itemLabel),
      signature: isSignature(draft) ? draft : undefined,
      isCustomerVisible,
      discard,
    };
  });
}
