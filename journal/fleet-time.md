# Where the fleet's time goes

## Questions for several machines

One machine holds 60 relays, whose links are dense and whose packets cost no tunnel. It cannot answer these:

1. At 3,000 relays and 4 million devices on 1,000 cores, which resource does the rollover exhaust, and on which machines? What costs appear only at that size: sessions between relays,
   anti-entropy in separate packets, directory updates, TCP?
2. Does the rollover still saturate a machine at the fleet's load per machine? 20 four-core machines answer that, with 5404910 as the control.
3. After the changes to the poll, does the window hold at full size?
