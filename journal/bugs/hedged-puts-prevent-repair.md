# Hedged puts prevent repair (open)

A model tester saw slow disks bind every spare relay to one index. Hedges now leave n − k relays unused
(`hedges_leave_two_spare_relays_for_repairs`). In simulated time, a send past four undetected silent relays of ten takes 21.2 s
instead of 1.2 s, and past five 42.2 s instead of under 2.6 s.

That was not enough: real processes still end with indexes 2, 3, 4, 4, 4, 4. An untested guess is that slow puts are reported as
failed, which releases the reserve.
