"""When other files of the origin fill Chromium's quota, a new list of 1.2 MB fits in the store's reserve.

Control: the other files leave 8 MB free.
"""

from functools import partial

from harness import run_reproducer
from quota_support import check_new_list

run_reproducer(partial(check_new_list, note_size=20000))
