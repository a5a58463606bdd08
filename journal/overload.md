# Overload: whatever is repeated gets cheaper or rarer

## The question for real machines

On one machine the scripts pass, but loopback has no link that many small packets can fill. Do ten jobs with maps still bring down nodes that share a tunnel, 64 to a machine of 8 cores, and do such nodes come back from a power cut?
Sixteen such machines are the smallest cluster with that density and with gateways.
