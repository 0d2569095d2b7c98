import { createContext, useContext } from 'react';

import type { LocalState } from './local-state.ts';
import type { Session } from './session.ts';

/** A message at the bottom of the screen. It stays until it is closed or replaced. */
export interface Toast {
  message: string;
  /** Without this or `undo`, the message is an error. */
  isConfirmation?: boolean;
  undo?: () => unknown;
}

export interface AppServices {
  session: Session;
  localState: LocalState;
  showToast: (toast: Toast) => void;
}

export const AppContext = createContext<AppServices>(undefined as never);

export function useApp(): AppServices {
  return useContext(AppContext);
}
