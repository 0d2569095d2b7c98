# Two tabs of the Wicklow app could sign in as two technicians

Found by a model that used the application in a browser.

**How it showed.** Signing out in one left the other readable and writable, and a reload changed its user. A test also
showed that a tab that was still opening undid the offline switch.

**Cause.** A sign-in overwrote the stored session, and only the SDK told tabs of a sign-out, store by store. An opening
tab passed `isOnline: true` from a value that it had read earlier.

**Fix.** A sign-in is refused, in one transaction, while another technician has the session. A tab checks the session
after opening its client and at every sign-out. It passes `isOnline` only to go offline.

**Cost.** None.

**Tests.** `a second tab cannot sign in as another technician`; `signing out warns of unsent work and reaches every
tab`.
