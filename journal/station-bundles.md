# Members and bundles at the station

The store of release 0.4.0 has a `source` of about 640 bytes in memory for each pending file, and seals and signs a manifest for each.
300,000 files of 128 bytes took 569 MiB at the peak and 620 us of CPU each.

The backlog is complete and tested, and stays off (`canBaseReceiveBundles`) until the base receives bundles.
