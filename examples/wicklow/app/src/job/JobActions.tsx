import { useQuery } from '@muster/web/react';
import { Check, GitBranchPlus, Pause, Play } from 'lucide-react';
import { useState } from 'react';

import { type Fields, Form } from '../components/forms.tsx';
import { formatLabel } from '../format.ts';
import { mutations, queries } from '../generated.ts';
import { type Job, useJobWrite } from './job.ts';

const OUTCOMES = ['completed', 'temporary_repair', 'no_fault_found', 'no_access'] as const;
const FORMS = {
  close: { label: 'Resolution', submit: 'Confirm close', lengthMax: 20_000 },
  hold: { label: 'Reason for the hold', submit: 'Confirm hold', lengthMax: 20_000 },
  followUp: { label: 'Work still needed', submit: 'Create follow-up', lengthMax: 200 },
};

export function JobActions({ job, isOpen }: { job: Job; isOpen: boolean }) {
  const write = useJobWrite(job);
  const [action, setAction] = useState<keyof typeof FORMS>();
  const hasIncompleteTasks = useQuery(queries.myOpenJobTasks).rows.some(
    (task) => task.job_id === job.id && task.is_required && !task.completed_at,
  );
  const job_id = job.id!;

  const save = async ({ text = '', outcome }: Fields) => {
    const occurred_at = new Date();
    if (action === 'hold') return write(mutations.holdJob, { job_id, hold_reason: text });
    if (action === 'close') {
      const values = { outcome: outcome as (typeof OUTCOMES)[number], resolution: text };
      const isSaved = await write(mutations.closeJob, { job_id, occurred_at, ...values });
      if (isSaved) location.assign('#/jobs');
      return isSaved;
    }
    return write(mutations.createFollowUpJob, {
      job_id: crypto.randomUUID(),
      parent_job_id: job_id,
      priority: 3,
      title: text,
      due_at: null,
      occurred_at,
      task_id: crypto.randomUUID(),
      task_label: text,
    });
  };

  if (action) {
    return (
      <Form className="form card" onSave={save} onSaved={() => setAction(undefined)}>
        {action === 'close' && (
          <label>
            Outcome {hasIncompleteTasks && '(required checklist steps are incomplete)'}
            <select name="outcome">
              {(hasIncompleteTasks ? ['no_access'] : OUTCOMES).map((outcome) => (
                <option key={outcome} value={outcome}>
                  {formatLabel(outcome)}
                </option>
              ))}
            </select>
          </label>
        )}
        <label>
          {FORMS[action].label}
          <textarea name="text" required autoFocus maxLength={FORMS[action].lengthMax} />
        </label>
        <div className="actions">
          <button className="primary">{FORMS[action].submit}</button>
          <button type="button" onClick={() => setAction(undefined)}>
            Cancel
          </button>
        </div>
      </Form>
    );
  }
  const startJob = () => void write(mutations.startJob, { job_id, occurred_at: new Date() });
  return (
    isOpen && (
      <div className="actions">
        {job.status === 'in_progress' ? (
          <button className="primary" onClick={() => setAction('close')}>
            <Check /> Close job
          </button>
        ) : (
          <button className="primary" onClick={startJob}>
            <Play /> Start job
          </button>
        )}
        {job.status !== 'on_hold' && (
          <button onClick={() => setAction('hold')}>
            <Pause /> Hold
          </button>
        )}
        <button onClick={() => setAction('followUp')}>
          <GitBranchPlus /> Follow-up
        </button>
      </div>
    )
  );
}
