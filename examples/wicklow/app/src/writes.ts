import type { Mutation } from '@muster/web';
import { useClient } from '@muster/web/react';
import { createContext, useContext } from 'react';

import type { Session } from './session.ts';

export const AppContext = createContext<{ session: Session; showError: (message: string) => void }>(
  undefined as never,
);

const SUBJECT_COUNT_MAX = 2000;

function getSubjectKey(session: Session, mutationId: number): string {
  return `wicklow-subject-${session.technicianId}-${mutationId % SUBJECT_COUNT_MAX}`;
}

/** What a write was about. A rejected write's job has often left the tablet. */
export function loadSubject(session: Session, mutationId: number): string | undefined {
  const json = localStorage.getItem(getSubjectKey(session, mutationId)) ?? '[]';
  const [storedId, subject] = JSON.parse(json) as [number?, string?];
  return storedId === mutationId ? subject : undefined;
}

/** Returns a function that saves a write about `subject`, and resolves to whether it did. */
export function useWrite(subject: string) {
  const client = useClient();
  const { session, showError } = useContext(AppContext);
  return async <Arguments extends object>(
    mutation: Mutation<Arguments>,
    values: NoInfer<Arguments>,
  ): Promise<boolean> => {
    const id = await client.mutate(mutation, values).catch((error: Error) => {
      showError(`Not saved: ${error.message}`);
    });
    if (id) localStorage.setItem(getSubjectKey(session, id), JSON.stringify([id, subject]));
    return Boolean(id);
  };
}

export function createNoteArguments(jobId: string, body: string, isCustomerVisible = false) {
  return {
    note_id: crypto.randomUUID(),
    job_id: jobId,
    body,
    photo_keys: [],
    is_customer_visible: isCustomerVisible,
    occurred_at: new Date(),
  };
}
