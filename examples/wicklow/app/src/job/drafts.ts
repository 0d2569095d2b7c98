/** Text that a technician has typed for a job, and has not saved. */

import { useQuery } from '@muster/web/react';
import { useSyncExternalStore } from 'react';

import { useApp } from '../context.ts';
import { formatLabel } from '../format.ts';
import { queries } from '../generated.ts';
import { type LocalState, useLocalState } from '../local-state.ts';
import type { WriteTarget } from '../writes.ts';
import { createJobTarget, type Job } from './job.ts';

const TARGET_PREFIX = 'draft-target/';
const DRAFT_KEY = /^(action|note|note-edit|reading)\/(.+)$/;

type Draft =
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

function getTypedText(draft: Draft): string {
  if (typeof draft === 'string') return draft;
  return (draft.text ?? draft.body ?? '') + (draft.steps ? `\n${draft.steps}` : '');
}

/** The text of a note that replaces `draft`. A reading needs the `itemLabel` of its step. */
export function formatDraft(draft: Draft, itemLabel?: string): string {
  if (typeof draft === 'string') return `${itemLabel}: Reading ${draft}`;
  return getTypedText(draft) + (draft.outcome ? `\nOutcome: ${formatLabel(draft.outcome)}` : '');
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

export function countDrafts(localState: LocalState): number {
  const hasText = (key: string) => getTypedText(localState.getValue<Draft>(key) ?? '').trim();
  return localState.listKeys().filter((key) => DRAFT_KEY.test(key) && hasText(key)).length;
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
    if (!draft || !getTypedText(draft).trim()) return [];
    // The key of a reading names its task.
    const target = localState.getValue<WriteTarget>(TARGET_PREFIX + key) ?? {
      jobId: kind === 'reading' ? '' : id,
      jobLabel: 'Earlier work',
    };
    const typedText = getTypedText(draft);
    const isSaved = closedJobs.some((job) => job.id === id && job.resolution === typedText);
    if (isSaved || !target.jobId || openJobs.rows.some((job) => job.id === target.jobId)) return [];
    const isCustomerVisible =
      typeof draft !== 'string' && Boolean(draft.isVisible ?? draft.original?.is_customer_visible);
    const discard = () => {
      for (const storedKey of [key, TARGET_PREFIX + key]) {
        localState.setValue(storedKey, undefined).catch(showToast);
      }
    };
    return {
      ...target,
      key,
      text: formatDraft(draft, target.itemLabel),
      isCustomerVisible,
      discard,
    };
  });
}
