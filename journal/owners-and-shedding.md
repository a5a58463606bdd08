# Tiles have owners, and crowds are shed

## The question for real machines

Where nodes share cores, an idle node's core is lent to a busy one, and loopback is nearly free. So one machine cannot tell whether
the cuts balance nodes that have their own cores and links, nor what a byte should weigh against a step. `eighth` on 13 machines
is the smallest run that can. `member` on 102 follows only if that leaves the question of scale.

On 13 machines the nodes were even (stepping took 67 to 84 s of threads on each). That leaves the question of scale: 0.8.0 fell apart only on 102,
where a plume covers fewer tiles than there are nodes, and every node talks to a hundred others.

On 102 the same load took twice as long, with threads idle for most of it. The second question: is that the bound on a node's lead, too little stealing,
or the price put on wind? Only those machines have the stalls and unequal speeds that decide it.

It was none of the three: reports were wrong by up to fifteen times. The third question: does one price for a member's steps mend that, and what does a lost machine cost?
