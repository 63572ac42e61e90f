# Returns on a slow link to the store

## Problem

With 125 MB/s for 16 hosts, returns took 153 / 12,501 ms (p50 / p99), and a store fault 288 ms.

## Cause

The link holds 1.5 connections, so a host's fair window is under 0.1. The window's floor is 0.25, the elevated queue has four times that, and after two rounds at the floor the congested rate becomes the
baseline. The window then grows, and repeats this at each slower rate. In the simulator it averaged 7.3, and a fault's body took 1.4 s.

## Design

A second limit follows the faults, which are what a return waits for. A fault is slow if its body takes over 12 ms and four times as long as at the best rate of the last 10 minutes. Two in a row divide the limit by their excess,
down to 1/64. Another fault multiplies it by 1.05, and it doubles every 4 s, so every load ends. Hosts need no messages: each that has unloaded VMs faults on the same link.

Working sets are no signal, since their own parallel reads fill such a link. Nor are bulk reads: a lone host on a slow link would then leave it idle for nobody.
