# One lost packet ended a contact on a very slow link

**Found by.** An independent tester (a model), with test/cases/links/lost_packet_ends_slow_contact.py.

**How it showed.** At 9.6 kbit/s the repeated packet queues behind more than 10 s of payload. The receiver read nothing meanwhile,
took that for silence, and discarded its partial block.

**Failed attempts.** Counting the kernel's out-of-order packets (`tcpi_rcv_ooopack`) as a sign of life was tried twice, and the read still timed out. A trace of the
counters showed a second phase. Out-of-order packets arrive for 20 s and the gap is filled. Then the counter stands still for over 10 s although full packets keep
arriving: the sender has retransmitted what was only queued.

**Fix.** Every data packet (`tcpi_data_segs_in`) that arrives during a blocked read is a sign of life, for the read timeout and for the limit on a stalled peer. The sender
counts selective and duplicate acknowledgements likewise. Packets without data do not count, because the kernel of a stopped process still sends them.

**Cost.** If only one direction fails, the node that still receives ends the contact later, once the peer's retransmissions are a timeout apart. The counters exist only on Linux.

**Tests.** `TestReadOutlastsTheRepairOfALostPacket`, and the case.
