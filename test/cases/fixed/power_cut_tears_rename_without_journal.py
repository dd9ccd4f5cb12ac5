"""A power cut leaves a renamed file with neither name, which ext4 without a journal allows.

Steps: a file disappears between its rename and its entry in the history, and the base starts after a reboot.
Expected: it is delivered again. With a journal only an uplink can have removed it, so it is not.
"""

from rename_harness import *

is_restored = redelivers_unlogged_file("unjournaled", has_journal=False, has_rebooted=True)
is_repeated = redelivers_unlogged_file("journaled", has_journal=True, has_rebooted=True)
report_verdict(is_restored and not is_repeated, f"delivered again without a journal: {is_restored}, and with one: {is_repeated}")
