# Where the time goes

## The question

On one host of 32 cores, all ranks and routers share the cores, and the network is a copy in memory. That cannot tell whether separate machines
compute, send or wait, nor how long the last of them keeps the others. So the main job runs on 32 machines at P = 512, and on 256 at P = 4,096.
