# What settling doubts costs

`experiments/doubts/measure.py` asked five nodes over HTTP, on ten cores of a machine whose load was 180 to 370. So the times are rough.

With 30,000 moved meters, `declare ids unique` took 6.1 s in one run, and 2.8 s before it looked for two values.
