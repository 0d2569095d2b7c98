import '@fontsource-variable/inter';
import '../styles/base.css';
import '../styles/layout.css';

import { createRoot } from 'react-dom/client';

import { Dispatcher } from './Dispatcher.tsx';

createRoot(document.getElementById('root')!).render(<Dispatcher />);
