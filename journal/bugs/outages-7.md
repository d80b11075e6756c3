A server on a quarter of a core took minutes to catch up: it first replayed up to two minutes of log, and then had to outrun the load.
[outages-6](outages-6.md) bounds the replay. Nothing can promise the second part for every load.
