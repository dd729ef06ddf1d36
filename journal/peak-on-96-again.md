# Peak on 96 machines, with every worker profiled

**Questions for many machines.** One machine holds neither 96 production shares nor their fan-out, and its workers share a page cache, so a power loss leaves nothing cold there.

1. What do the workers do in the first minute after a bulk load, beside a drain, and after a power loss? No run has profiled them all from the start.
2. Why is the hot group hot: which kinds of query are dear there, and could the bulk load have known?
3. Do packets get lost between the client and its gateways?
4. After the changes that follow from those answers, does Peak hold in each of ten minutes, beside a drain, and after a power loss?
