import '@fontsource-variable/inter';
import './styles/base.css';
import './styles/layout.css';

import { MusterProvider } from '@muster/web/react';
import { StrictMode } from 'react';
import { createRoot } from 'react-dom/client';

import { App } from './App.tsx';
import { SignInScreen, StartFailure } from './screens/SignInScreen.tsx';
import { loadSession, openClient } from './session.ts';

async function createScreen() {
  try {
    const session = await loadSession();
    if (!session) return <SignInScreen />;
    return (
      <MusterProvider client={await openClient(session)}>
        <App session={session} />
      </MusterProvider>
    );
  } catch (error) {
    return <StartFailure message={(error as Error).message} />;
  }
}

void createScreen().then((screen) =>
  createRoot(document.getElementById('root')!).render(<StrictMode>{screen}</StrictMode>),
);
