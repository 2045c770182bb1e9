# Beside an overloading job, cheap updates get 53000

Status: open

Found by the independent test of the last fixes at 9b2b03a5. It is a cost of [the limit's fairness](cheap-statements-starve-costly-one.md).

Symptom: on two cores, 16 clients call a function of 0.4 s beside 70 sales a second. Of those, 11 to 21% get 53000, and their median takes 1.4 s. Release 0.4.0 refuses none and takes 0.1 s, but answers the job after 8 s.

Cause, by the code: `CostlyUpdateLimiter.mayBypass` grants the job a core after at most 250 ms of cheaper work.

Fix: none was tried.

Test: none yet.
