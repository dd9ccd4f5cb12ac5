# A slow commit cost a second copy

The setup of `recovery/resend_drops_requested_second_copies` failed now and then: the station dropped a copy before any request.

A small file keeps its reservation until its commit is durable, so during the sync its bytes count twice. Another file waited 250 ms for that, and then dropped a copy to make room.
It now waits up to 5 s while any commit is under way. The short wait stays for a slow source, which [once blocked other watches](A3-A4-fixes-wait-too-long.md).
Subtracting the written bytes was rejected, because the store cannot tell when the file system starts to count them.

Cost: at a station that is full of copies, a file that is not urgent can wait 5 s. The written part of a file above 4 MiB still counts twice.

Test: `TestSlowCommitCostsNoCopy`. That it is the cause of the case's failures is inferred.
