import { useClient, useQuery } from '@muster/web/react';
import {
  CircleCheckBig,
  ClipboardList,
  ListOrdered,
  LogOut,
  Package,
  ScanSearch,
  TriangleAlert,
} from 'lucide-react';
import { type ReactNode, useMemo, useState, useSyncExternalStore } from 'react';

import { ErrorBoundary } from './components/ErrorBoundary.tsx';
import { Brand } from './components/labels.tsx';
import { SyncPanel } from './components/SyncPanel.tsx';
import { AppContext, type AppServices, type Toast } from './context.ts';
import { describeError } from './errors.ts';
import { formatCount, formatUnsentWork } from './format.ts';
import { queries } from './generated.ts';
import { countDrafts } from './job/drafts.ts';
import { countSavingImages } from './job/saving-images.ts';
import { useRejectedWork } from './rejections.ts';
import { AssetsScreen } from './screens/AssetsScreen.tsx';
import { ClosedJobsScreen } from './screens/ClosedJobsScreen.tsx';
import { JobsScreen } from './screens/JobsScreen.tsx';
import { PriorityScreen } from './screens/PriorityScreen.tsx';
import { RejectionsScreen } from './screens/RejectionsScreen.tsx';
import { StockScreen } from './screens/StockScreen.tsx';
import { signOut } from './session.ts';
import { deleteDecidedTargets } from './writes.ts';

const SCREENS = [
  { path: 'jobs', label: 'My jobs', Icon: ClipboardList, Screen: JobsScreen },
  { path: 'top', label: 'Top 50', Icon: ListOrdered, Screen: PriorityScreen },
  { path: 'closed', label: 'Closed', Icon: CircleCheckBig, Screen: ClosedJobsScreen },
  { path: 'stock', label: 'Low stock', Icon: Package, Screen: StockScreen },
  { path: 'assets', label: 'Assets', Icon: ScanSearch, Screen: AssetsScreen },
  { path: 'rejected', label: 'Rejected', Icon: TriangleAlert, Screen: RejectionsScreen },
] as const;

function subscribeToHash(listener: () => void) {
  addEventListener('hashchange', listener);
  return () => removeEventListener('hashchange', listener);
}

function RejectionCount(): ReactNode {
  const count = useRejectedWork().length;
  return count > 0 && <b>{count}</b>;
}

export function App({ session, localState }: Omit<AppServices, 'showToast'>) {
  const [, path, selectedId] = useSyncExternalStore(subscribeToHash, () => location.hash).split(
    '/',
  );
  const current = SCREENS.find((screen) => screen.path === path) ?? SCREENS[0];
  const profile = useQuery(queries.myProfile).rows[0];
  const [toast, showToast] = useState<Toast>();
  const context = useMemo(() => ({ session, localState, showToast }), [session, localState]);
  const client = useClient();
  const confirmSignOut = () => {
    if (countSavingImages() > 0) {
      return showToast({ message: 'A picture is being saved. Sign out when that has finished.' });
    }
    const unsentWork = formatUnsentWork(client.getStatus());
    const draftCount = countDrafts(localState);
    const warnings = [
      unsentWork && `${unsentWork} will not be sent until you sign in on this tablet again.`,
      draftCount > 0 &&
        `${formatCount(draftCount, 'unsaved draft')} will stay on this tablet for your next sign-in.`,
    ].filter(Boolean);
    if (warnings.length > 0 && !confirm(`${warnings.join(' ')} Sign out?`)) return;
    deleteDecidedTargets(client, localState)
      .finally(() => signOut(client))
      .catch(showToast);
  };
  return (
    <AppContext value={context}>
      <div className="shell">
        <aside className="sidebar">
          <Brand />
          <nav>
            {SCREENS.map(({ path, label, Icon }) => (
              <a key={path} href={`#/${path}`} aria-current={path === current.path && 'page'}>
                <Icon /> {label}
                {path === 'rejected' && <RejectionCount />}
              </a>
            ))}
          </nav>
          <SyncPanel />
          <div className="profile">
            <div>
              <strong>{profile?.display_name}</strong>
              <small>{profile?.depot_name}</small>
            </div>
            <button aria-label="Sign out" onClick={confirmSignOut}>
              <LogOut />
            </button>
          </div>
        </aside>
        <ErrorBoundary>
          <current.Screen selectedId={selectedId} />
        </ErrorBoundary>
      </div>
      {toast && (
        <div className="toast" role={toast.undo || toast.isConfirmation ? 'status' : 'alert'}>
          {describeError(toast)}
          {toast.undo && (
            <button
              onClick={() => {
                showToast(undefined);
                toast.undo?.();
              }}
            >
              Undo
            </button>
          )}
          <button onClick={() => showToast(undefined)}>OK</button>
        </div>
      )}
    </AppContext>
  );
}
