import { useClient, useQuery } from '@muster/web/react';
import type { ReactNode } from 'react';

import { DiscardButton, Form, RequiredText, TEXT_LENGTH_MAX } from '../components/forms.tsx';
import { useApp } from '../context.ts';
import { formatLabel } from '../format.ts';
import { mutations, queries } from '../generated.ts';
import { useWriteTracker } from '../writes.ts';
import {
  formatDraft,
  getCorrectionKey,
  hasInput,
  restoreActionDraft,
  useDraftedSteps,
} from './drafts.ts';
import { createJobTarget, type Job, useJobWrite } from './job.ts';
import { SaveAsNoteButton } from './SaveAsNoteButton.tsx';

const OUTCOMES = ['completed', 'temporary_repair', 'no_fault_found', 'no_access'] as const;
const FORMS = {
  close: { label: 'Resolution', submit: 'Confirm close', lengthMax: TEXT_LENGTH_MAX },
  hold: { label: 'Reason for the hold', submit: 'Confirm hold', lengthMax: TEXT_LENGTH_MAX },
  followUp: { label: 'Work still needed', submit: 'Create follow-up', lengthMax: 200 },
};

type Outcome = (typeof OUTCOMES)[number];

export interface ActionDraft {
  action: keyof typeof FORMS;
  text?: string;
  /** Absent until the technician picks one. */
  outcome?: Outcome;
  /** The further steps of a follow-up, one on each line. */
  steps?: string;
  /** The job is put on hold together with the creation of its follow-up. */
  holdsJob?: boolean;
}

/** Another tab or the office can change the job while the form is open. */
function findRefusal({ action }: ActionDraft, { status }: Job): string | undefined {
  if (action === 'followUp' || status === 'in_progress') return undefined;
  if (status === 'removed') return 'This job is no longer yours.';
  if (status === 'closed') return 'This job is already closed.';
  if (action === 'close') return 'This job is no longer in progress.';
  return status === 'on_hold' ? 'This job is already on hold.' : undefined;
}

/** Closes a job, holds it or creates its follow-up. */
export function ActionForm(props: {
  job: Job;
  draft: ActionDraft;
  setDraft: (draft?: ActionDraft) => void;
}): ReactNode {
  const { job, draft, setDraft } = props;
  const { action, text = '', outcome = 'completed', steps = '' } = draft;
  const [client, { localState, showToast }] = [useClient(), useApp()];
  const [write, trackWrite] = [useJobWrite(job), useWriteTracker(createJobTarget(job))];
  const canHold = job.status === 'assigned' || job.status === 'in_progress';
  const hasIncompleteTasks = useQuery(queries.myJobTasks).rows.some(
    (task) => task.job_id === job.id && task.is_required && !task.completed_at,
  );
  const needsTasks = action === 'close' && hasIncompleteTasks && outcome !== 'no_access';
  const [jobRefusal, hasText] = [findRefusal(draft, job), hasInput(draft)];
  const hasOpenCorrection = useDraftedSteps(job).some(({ id }) =>
    localState.getValue(getCorrectionKey(id)),
  );
  const needsCorrection = action === 'close' && hasOpenCorrection;
  const refusal =
    jobRefusal ??
    (needsTasks ? 'Finish the required checklist steps, or choose No access.' : undefined) ??
    (needsCorrection ? 'Save or cancel the correction of a reading in the checklist.' : undefined);

  const saveAction = async (): Promise<boolean> => {
    const [job_id, occurred_at] = [job.id!, new Date()];
    if (action === 'hold') return write(mutations.holdJob, { job_id, hold_reason: text });
    if (action === 'close') {
      const values = { job_id, occurred_at, outcome, resolution: text };
      const isSaved = await write(mutations.closeJob, values);
      if (isSaved) location.assign('#/jobs');
      return isSaved;
    }
    const followUp = {
      job_id: crypto.randomUUID(),
      parent_job_id: job_id,
      priority: 3,
      title: text,
      due_at: null,
      occurred_at,
      task_id: crypto.randomUUID(),
      task_label: text,
    };
    const labels = steps.split('\n').filter((label) => label.trim() !== '');
    const holdsJob = canHold && draft.holdsJob;
    if (labels.length === 0 && !holdsJob) return write(mutations.createFollowUpJob, followUp);
    const mutationId = await trackWrite(
      client.runTransaction((transaction) => {
        transaction.mutate(mutations.createFollowUpJob, followUp);
        const task_ids = labels.map(() => crypto.randomUUID());
        transaction.mutate(mutations.addFollowUpTasks, {
          job_id: followUp.job_id,
          task_ids,
          labels,
        });
        if (holdsJob) transaction.mutate(mutations.holdJob, { job_id, hold_reason: text });
      }),
    );
    if (mutationId === undefined) return false;
    // With a connection, it is sent at once.
    if (client.getStatus().connection !== 'connected') {
      const undo = () =>
        client
          .undoWrite(mutationId)
          .then(() => restoreActionDraft(localState, job, draft))
          .catch(showToast);
      showToast({ message: 'Follow-up created.', undo });
    }
    return true;
  };

  return (
    <Form className="form card" refusal={refusal} onSave={saveAction} onSaved={setDraft}>
      {action === 'close' && (
        <label>
          Outcome
          <select
            value={outcome}
            onChange={({ target }) => setDraft({ ...draft, outcome: target.value as Outcome })}
          >
            {OUTCOMES.map((value) => (
              <option key={value} value={value}>
                {formatLabel(value)}
              </option>
            ))}
          </select>
        </label>
      )}
      <label>
        {FORMS[action].label}
        <RequiredText
          autoFocus
          maxLength={FORMS[action].lengthMax}
          value={text}
          onChange={({ target }) => setDraft({ ...draft, text: target.value })}
        />
      </label>
      {action === 'followUp' && (
        <label>
          Further steps, one on each line
          <textarea
            maxLength={TEXT_LENGTH_MAX}
            value={steps}
            onChange={({ target }) => setDraft({ ...draft, steps: target.value })}
          />
        </label>
      )}
      {action === 'followUp' && canHold && (
        <label className="row">
          <input
            type="checkbox"
            checked={draft.holdsJob ?? false}
            onChange={({ target }) => setDraft({ ...draft, holdsJob: target.checked })}
          />
          Put this job on hold
        </label>
      )}
      <div className="actions">
        <button className="primary" disabled={Boolean(refusal)}>
          {FORMS[action].submit}
        </button>
        {jobRefusal && hasText && (
          <SaveAsNoteButton job={job} text={formatDraft(draft)} onSaved={setDraft} />
        )}
        <DiscardButton hasText={hasText} onDiscard={setDraft}>
          Cancel
        </DiscardButton>
      </div>
    </Form>
  );
}
