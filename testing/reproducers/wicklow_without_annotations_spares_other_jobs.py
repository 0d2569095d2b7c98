"""`wicklow_rejection_spares_other_jobs.py` also holds without the lines `-- after restore: apply`, when each CHECK is a guard.

Control: no job is reassigned.
"""

import os
import runpy
from pathlib import Path

os.environ["WICKLOW_ANNOTATIONS"] = "0"
runpy.run_path(str(Path(__file__).with_name("wicklow_rejection_spares_other_jobs.py")))
