# Minor bugs of the example app

Found by an independent test of the example app, by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A tap on a picture downloaded `Photo.txt` | An attachment has no media type | A tap enlarges it. "Save as a file" gives a PNG, without the original's metadata | `photos.spec.ts` |
| Rejected text beside a photo could not become a note | Saving a note acknowledged the whole card | It acknowledges only the writes without a picture. A text that is too long says so | `photos.spec.ts`, without the long text |
| A photo of a reassigned job looked lost | No query of the tablet returns it | A message confirms it | `photos.spec.ts` |
| A photo that was deleted offline was uploaded | The deletion was a second write | The first write is undone | `photos.spec.ts` |
| An empty or text file became a broken picture | Nothing checked it | The browser must be able to decode it | `unsaved-input.spec.ts` |
| A discontinued part lost its name, and was not found after its return | The stock's query omitted it at a quantity of 0 | `whole_depot_stock` has every row | `photos.spec.ts` |
| "Failed to fetch" and the like, and no progress of a sign-in | The browser's errors were shown as they are | Two plain sentences, and "Signing in…" | None |
| Reassigning erased the reason of a hold without a word | `dispatcher.sql` does that | The dispatcher's list shows the reason, and says so | None |
| A summary ended at 60 characters without a mark | `record_job_closure` cuts it | An ellipsis, also if the whole text has exactly 60 | None |
| At 390 and 768 px, names wrapped within words and a tab was cut off | Rows and tabs did not wrap | They wrap | None; checked on screenshots |

## Open

- A photo that is deleted offline is still uploaded if a later write is pending, or if its write may have been sent. Only the last write can be undone.
- The search of assets needs its words in the order of the serial number and the model, unlike the other searches.
