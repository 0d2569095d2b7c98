# The Wicklow app gave wrong or no explanations

Found by a model that used the application in a browser.

**How it showed.** A failed reassignment showed no error once another technician was selected. A missing stock row was
called a reassignment. Offline, an unfinished download had no sign. The work on a rejected follow-up could not be saved
as a note. The office was said to have unsent closed jobs.

**Cause.** The report belonged to the selected technician's component, one text served every `no_row`, and the note
named a job that was never created.

**Fix.** The dispatcher's page keeps the reports. `no_row` is explained by mutation and statement. The sync panel names
sets that are still `loading`. A follow-up's rejections join its parent's card, which offers no note if the job is gone.
The end of the closed list depends on the pending writes.

**Cost.** None.

**Tests.** The last four tests of `recovery.spec.ts`; `a failure is shown after another technician was selected`.
