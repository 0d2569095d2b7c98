import { type ReactNode, useState } from 'react';

import { TEXT_LENGTH_MAX } from '../components/forms.tsx';
import { mutations } from '../generated.ts';
import { createNoteArguments } from '../writes.ts';
import { type Job, useJobWrite } from './job.ts';

/** Keeps a text that its own form can no longer save. Any job of the region accepts a note. */
export function SaveAsNoteButton(props: {
  job: Job;
  text: string;
  onSaved: () => void;
}): ReactNode {
  const { job, text } = props;
  const write = useJobWrite(job);
  const [isSaving, setIsSaving] = useState(false);
  const saveNote = async (): Promise<void> => {
    setIsSaving(true);
    if (await write(mutations.createNote, createNoteArguments(job.id!, text))) props.onSaved();
    setIsSaving(false);
  };
  return (
    text.length <= TEXT_LENGTH_MAX && (
      <button type="button" disabled={isSaving} onClick={() => void saveNote()}>
        Save as a note
      </button>
    )
  );
}
