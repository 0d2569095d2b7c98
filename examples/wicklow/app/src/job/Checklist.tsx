import type { RowOf } from '@muster/web';
import { useQuery } from '@muster/web/react';
import { Check } from 'lucide-react';
import type { ReactNode } from 'react';

import { DecimalInput, DiscardButton, Form } from '../components/forms.tsx';
import { ListEnd, PendingMark } from '../components/labels.tsx';
import { parseDecimal } from '../decimals.ts';
import { formatQuantity } from '../format.ts';
import { mutations, queries } from '../generated.ts';
import { useLocalState } from '../local-state.ts';
import { formatDraft, getCorrectionKey, useDraftedSteps, useJobDraft } from './drafts.ts';
import { type Job, useJobWrite } from './job.ts';
import { SaveAsNoteButton } from './SaveAsNoteButton.tsx';

type Task = RowOf<typeof queries.myJobTasks>;

const READING_DIGIT_COUNT_MAX = 9;

/** A step stays on screen while it has a typed reading, even if it is deleted or leaves with its job. */
export function Checklist({ job }: { job: Job }): ReactNode {
  const result = useQuery(queries.myJobTasks);
  const tasks = result.rows.filter((task) => task.job_id === job.id);
  const missingSteps = useDraftedSteps(job).filter(
    ({ id }) => !tasks.some((task) => task.id === id),
  );
  const steps = [
    ...tasks.map((task) => ({ id: task.id!, label: task.label!, task })),
    ...missingSteps.map((step) => ({ ...step, task: undefined })),
  ];
  return (
    <div className="card">
      {steps.map((step) => (
        <Step key={step.id} job={job} {...step} />
      ))}
      <ListEnd result={result} count={tasks.length}>
        {job.status === 'removed' ? 'The checklist has left with the job' : 'No checklist'}
      </ListEnd>
    </div>
  );
}

function Step(props: { job: Job; id: string; label: string; task: Task | undefined }): ReactNode {
  const { job, id, label, task } = props;
  const write = useJobWrite(job);
  const [draft, setDraft] = useJobDraft<string>(job, `reading/${id}`, label);
  const reading = parseDecimal(draft ?? '', READING_DIGIT_COUNT_MAX).value ?? null;
  const canComplete = job.status === 'in_progress' && task !== undefined && !task.completed_at;
  const canCorrect = job.status === 'in_progress' && Boolean(task?.completed_at);
  const [isCorrectionOpen, setIsCorrectionOpen] = useLocalState<true>(getCorrectionKey(id));
  const isCorrecting = canCorrect && isCorrectionOpen === true;
  const isSaved = Boolean(task?.reading && reading) && Number(task?.reading) === Number(reading);
  const hasUnsavedDraft = !canComplete && !isCorrecting && draft !== undefined && !isSaved;
  const hasText = Boolean(draft?.trim());
  const completeTask = async (): Promise<boolean> =>
    canComplete &&
    write(mutations.completeTask, { task_id: id, reading, occurred_at: new Date() }, label);
  const correctReading = () => write(mutations.correctReading, { task_id: id, reading }, label);
  const openCorrection = () => {
    setDraft(draft ?? formatQuantity(task?.reading));
    setIsCorrectionOpen(true);
  };
  const closeDraft = () => {
    setDraft();
    setIsCorrectionOpen();
  };
  return (
    <Form
      className="entry task"
      onSave={isCorrecting ? correctReading : completeTask}
      onSaved={closeDraft}
    >
      <button
        type={isCorrecting ? 'button' : 'submit'}
        role="checkbox"
        aria-label={label}
        aria-checked={Boolean(task?.completed_at)}
        disabled={!canComplete}
        data-task={id}
      >
        <Check />
      </button>
      <span className="grow">
        {label} {task && !task.is_required && <small>optional</small>}
      </span>
      {task && <PendingMark row={task} />}
      {task?.reading && <small>Reading {formatQuantity(task.reading)}</small>}
      {canCorrect && !isCorrecting && (
        <button type="button" className="link" onClick={openCorrection}>
          Correct
        </button>
      )}
      {(canComplete || isCorrecting || hasUnsavedDraft) && (
        <DecimalInput
          label="Reading"
          value={draft ?? ''}
          integerDigitCountMax={READING_DIGIT_COUNT_MAX}
          onChange={setDraft}
        />
      )}
      {isCorrecting && (
        <>
          <button>Save reading</button>
          <button type="button" onClick={closeDraft}>
            Cancel
          </button>
        </>
      )}
      {hasUnsavedDraft && (
        <div className="actions">
          <small className="grow">This step cannot take a reading now.</small>
          {hasText && (
            <SaveAsNoteButton job={job} text={formatDraft(draft, label)} onSaved={closeDraft} />
          )}
          <DiscardButton hasText={hasText} onDiscard={closeDraft}>
            Delete
          </DiscardButton>
        </div>
      )}
    </Form>
  );
}
