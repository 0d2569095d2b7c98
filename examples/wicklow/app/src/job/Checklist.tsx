import type { RowOf } from '@muster/web';
import { useQuery } from '@muster/web/react';
import { Check } from 'lucide-react';
import type { ReactNode } from 'react';

import { Form } from '../components/forms.tsx';
import { ListEnd, PendingMark } from '../components/labels.tsx';
import { formatQuantity } from '../format.ts';
import { mutations, queries } from '../generated.ts';
import { useJobDraft } from './drafts.ts';
import { type Job, useJobWrite } from './job.ts';

export function Checklist({ job }: { job: Job }): ReactNode {
  const result = useQuery(queries.myJobTasks);
  const tasks = result.rows.filter((task) => task.job_id === job.id);
  return (
    <div className="card">
      {tasks.map((task) => (
        <Step key={task.$key} job={job} task={task} />
      ))}
      <ListEnd result={result} count={tasks.length}>
        {job.status === 'removed' ? 'The checklist has left with the job' : 'No checklist'}
      </ListEnd>
    </div>
  );
}

function Step({ job, task }: { job: Job; task: RowOf<typeof queries.myJobTasks> }): ReactNode {
  const write = useJobWrite(job);
  const [reading = '', setReading] = useJobDraft<string>(job, `reading/${task.id}`, task.label);
  const isEditable = job.status === 'in_progress' && !task.completed_at;
  const completeTask = (): Promise<boolean> => {
    const values = { task_id: task.id!, reading: reading || null, occurred_at: new Date() };
    return write(mutations.completeTask, values, task.label);
  };
  return (
    <Form className="entry task" onSave={completeTask} onSaved={setReading}>
      <button
        role="checkbox"
        aria-label={task.label}
        aria-checked={Boolean(task.completed_at)}
        disabled={!isEditable}
        data-task={task.id}
      >
        <Check />
      </button>
      <span className="grow">
        {task.label} {!task.is_required && <small>optional</small>}
      </span>
      <PendingMark row={task} />
      {task.reading && <small>Reading {formatQuantity(task.reading)}</small>}
      {isEditable && (
        <input
          type="number"
          step="0.001"
          min="-999999999"
          max="999999999"
          placeholder="Reading"
          aria-label="Reading"
          value={reading}
          onChange={({ target }) => setReading(target.value)}
        />
      )}
    </Form>
  );
}
