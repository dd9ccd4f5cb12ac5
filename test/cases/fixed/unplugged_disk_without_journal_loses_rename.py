"""The base's ext4 has no journal, and loses its power while the machine keeps running.

Steps: a file disappears between its rename and its entry in the history, and the disk is mounted again.
Expected: it is delivered again.
"""

from rename_harness import *

is_restored = redelivers_unlogged_file("unplugged", has_journal=False, has_rebooted=False)
report_verdict(is_restored, f"the acked file is at the base: {is_restored}")
