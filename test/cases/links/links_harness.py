"""Makes answers/answers_harness.py available to the cases of this directory."""

import sys
from pathlib import Path

sys.path += [str(Path(entry, "answers")) for entry in sys.path]

from answers_harness import *
