import { Check, GitBranchPlus, Pause, Play } from 'lucide-react';
import type { ReactNode } from 'react';

import { Form } from '../components/forms.tsx';
import { mutations } from '../generated.ts';
import { type ActionDraft, ActionForm } from './ActionForm.tsx';
import { useJobDraft, useRestoredActionKeys } from './drafts.ts';
import { type Job, useJobWrite } from './job.ts';

export function JobActions({ job }: { job: Job }): ReactNode {
  return (
    <>
      <FirstAction job={job} />
      {useRestoredActionKeys(job).map((key) => (
        <RestoredAction key={key} job={job} draftKey={key} />
      ))}
    </>
  );
}

function RestoredAction({ job, draftKey }: { job: Job; draftKey: string }): ReactNode {
  const [draft, setDraft] = useJobDraft<ActionDraft>(job, draftKey);
  return draft && <ActionForm job={job} draft={draft} setDraft={setDraft} />;
}

function FirstAction({ job }: { job: Job }): ReactNode {
  const write = useJobWrite(job);
  const [draft, setDraft] = useJobDraft<ActionDraft>(job, `action/${job.id}`);
  if (draft) return <ActionForm job={job} draft={draft} setDraft={setDraft} />;
  if (job.status === 'closed' || job.status === 'removed') return null;
  return (
    <Form
      className="actions"
      onSave={() => write(mutations.startJob, { job_id: job.id!, occurred_at: new Date() })}
    >
      {job.status === 'in_progress' ? (
        <button type="button" className="primary" onClick={() => setDraft({ action: 'close' })}>
          <Check /> Close job
        </button>
      ) : (
        <button className="primary">
          <Play /> Start job
        </button>
      )}
      {job.status !== 'on_hold' && (
        <button type="button" onClick={() => setDraft({ action: 'hold' })}>
          <Pause /> Hold
        </button>
      )}
      <button type="button" onClick={() => setDraft({ action: 'followUp' })}>
        <GitBranchPlus /> Follow-up
      </button>
    </Form>
  );
}
