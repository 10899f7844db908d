# Release 0.3.0 on 600 servers

## The question

Does the tail that [40 machines](tail-on-forty-machines.md) showed hold **at the studio's own size, with 3,000 clients' connections and every server repairing at once?**
And does every acknowledged byte survive real power loss of whole racks there?

One machine cannot say: it cannot serve 75,000 operations a second, and its processes share one disk and one scheduler. Forty machines cannot either. There each server has 39 peers,
and two racks are a tenth of the grid. Only 0.1.0 has run on 600.

The smallest setup that answers it has 600 servers. They get two cores, because one-core machines [stall at their CPU cap](first-release-at-scale.md#what-limits-the-latency) and the other runs had two.
150 four-core machines offer 500 operations a second each, and two run managers. The run is one fixed sequence of about seven minutes, rehearsed in network namespaces on one machine,
and submitted together with the collection of its results and the machines' release.

We asked for 751 machines, and at most 500 were available. The question needs 600 servers, but not a machine for each, which the runs on 40 have covered.
So the four racks that lose power keep a two-core machine for each server, and the other 540 servers run three to a four-core machine of their rack. With one manager, that is 391 machines and 1,444 cores.

## Result

**The run has not been made.** The smaller layout was prepared and checked with 12 servers on one host, but its machines were never started, so the question is open.

The planned sequence was: bare TCP; 40 s healthy; two racks cut off and without power beside two liars, with `manage -- --repair-window 0s`; bare TCP again; a brief power loss of two other racks;
the farm's load through their second loss; and a pass over every byte. A tenth of the client machines use a mount, and a tenth NBD. Each prepares `1x1GiB 19x128MiB`.
`timeline` and `scripts/plot-lines` draw the tail through the failure.
