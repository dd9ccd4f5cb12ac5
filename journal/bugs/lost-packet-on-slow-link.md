# One lost packet ends a contact on a very slow link (open)

**Found by.** An independent tester (a model), with test/cases/links/lost_packet_ends_slow_contact.py.

**How it showed.** At 9.6 kbit/s the repeated packet queues behind more than 10 s of payload. The receiver reads nothing meanwhile,
takes that for silence, and discards its partial block.

**Failed attempt.** Counting the kernel's out-of-order packets (`tcpi_rcv_ooopack`) as a sign of life did not make the case pass: the read still
timed out. Why was not traced, and the change was undone. The limit on a stalled peer, three timeouts, would end the contact next.
