import { useState } from 'react';

import { Form } from '../components/forms.tsx';
import { Brand } from '../components/labels.tsx';
import { useOffice } from '../office.ts';
import { SessionConflict, signIn, signOut } from '../session.ts';

export function SignInScreen() {
  const technicians = useOffice('listTechnicians', {});
  const [error, setError] = useState<Error>();
  const [isSigningIn, setIsSigningIn] = useState(false);
  const submitSignIn = (technicianId: string): Promise<boolean> => {
    setIsSigningIn(true);
    return signIn(technicianId).then(Boolean, (error: Error) => {
      setError(error);
      setIsSigningIn(false);
      return false;
    });
  };
  const failure = error?.message ?? technicians.error;
  return (
    <main className="welcome">
      <Form
        onSaved={() => location.reload()}
        onSave={({ technicianId = '' }) => submitSignIn(technicianId)}
      >
        <Brand />
        <label>
          Technician
          <select name="technicianId" required>
            {technicians.output?.map(({ id, name }) => (
              <option key={id} value={id}>
                {name}
              </option>
            ))}
          </select>
        </label>
        <button className="primary">Sign in</button>
        {isSigningIn && <p role="status">Signing in…</p>}
        {failure && (
          <p role="alert">
            {error instanceof SessionConflict
              ? failure
              : `Signing in needs a connection: ${failure}`}
          </p>
        )}
        <a href="/dispatcher.html" target="_blank">
          Open the dispatcher’s page
        </a>
      </Form>
    </main>
  );
}

export function StartFailure({ message }: { message: string }) {
  return (
    <main className="welcome">
      <div className="form">
        <Brand />
        <p role="alert">The app cannot start: {message}</p>
        <button className="primary" onClick={() => location.reload()}>
          Try again
        </button>
        <button onClick={() => void signOut()}>Sign out</button>
      </div>
    </main>
  );
}
