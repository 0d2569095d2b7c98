import type { Rejection } from '@muster/web';
import { useClient, useRejections } from '@muster/web/react';
import { useContext } from 'react';

import { Form } from '../components/forms.tsx';
import { formatDateTime, formatLabel } from '../format.ts';
import { mutations } from '../generated.ts';
import { AppContext, createNoteArguments, useSubject, useWrite } from '../writes.ts';

/** The arguments that a technician types. */
const TYPED_ARGUMENTS = ['body', 'resolution', 'hold_reason', 'title', 'reading', 'quantity'];

export function RejectionsScreen() {
  const rejections = useRejections();
  return (
    <main className="page">
      <header className="list-header">
        <h1>Rejected work</h1>
      </header>
      {rejections.map((rejection) => (
        <RejectedWrite key={rejection.mutationId} rejection={rejection} />
      ))}
      {rejections.length === 0 && (
        <p className="placeholder">The office has rejected none of your work</p>
      )}
    </main>
  );
}

function RejectedWrite({ rejection }: { rejection: Rejection }) {
  const { mutationId, mutation, code, reason } = rejection;
  const values = rejection.arguments as Record<string, string | null>;
  const client = useClient();
  const { showError } = useContext(AppContext);
  const subject = useSubject(mutationId);
  const write = useWrite(subject);
  const text = TYPED_ARGUMENTS.flatMap((name) => values[name] ?? []).join('\n');
  const jobId = values.parent_job_id ?? values.job_id;
  const reportError = (error: Error) => showError(error.message);
  const dismiss = () => void client.acknowledgeRejection(mutationId).catch(reportError);
  return (
    <Form
      className="form card rejection"
      onSave={() => write(mutations.createNote, createNoteArguments(jobId!, text))}
      onSaved={dismiss}
    >
      <div>
        <div className="row">
          <strong>{formatLabel(mutation)}</strong>
          <small>{formatDateTime(values.occurred_at)}</small>
        </div>
        <p>{subject}</p>
        <small>
          {code === 'no_row'
            ? 'The office reassigned or changed this before your work arrived.'
            : reason}
        </small>
      </div>
      {text && <blockquote className="text">{text}</blockquote>}
      <div className="actions">
        {/* A note is accepted on any job of the region, whoever has the job now. */}
        {text && jobId && <button className="primary">Save as a note</button>}
        {text && (
          <button
            type="button"
            onClick={() => void navigator.clipboard.writeText(text).catch(reportError)}
          >
            Copy text
          </button>
        )}
        <button type="button" onClick={dismiss}>
          Dismiss
        </button>
      </div>
    </Form>
  );
}
