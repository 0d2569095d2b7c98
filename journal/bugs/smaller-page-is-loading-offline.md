# A smaller page is loading offline

**Found by** an independent test, by a model.

**How it shows.** After a page of 50 rows, one of 20 was `loading` offline.

**Cause.** A page read only the smallest part that covers its count.

**Fix.** A page whose part is unknown reads the next larger one that is open or stored.

**Cost.** That subscription keeps the larger part until it is closed.

**Test.** `smaller_page_is_loading_offline.py`.
