"""AT3, AT4, SD1: a device whose own photos have filled its disk offline uploads them when it reconnects.

Each of five users adds photos of 3 MB until three are refused with `store_full`. No other program uses the disk.

Control: the photos fill half of the disk.
"""

from clients_finds_support import check_uploads_from_full_disks
from harness import run_reproducer

run_reproducer(lambda cluster, has_trigger: check_uploads_from_full_disks(
    cluster, has_trigger, disk_sizes_mb=[16, 20, 22, 24, 30], file_size=3_000_000, refusal_count=3, is_restarted=False))
