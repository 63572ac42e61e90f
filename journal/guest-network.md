# The guests' outbound network

Guests had only a loopback interface, so no agent could clone a repository or install a package.

| Decision | Reason |
|---|---|
| smoltcp in a confined process | Our code makes each `connect`, and checks the lease before each write. It needs no root. |
| One process for each run, started at the first frame | A resume does not wait for it. With `SO_LINGER` 0, killing it resets every connection. |
| A datagram socket pair | A new gateway cannot start in the middle of a frame. |
| An allowed domain is resolved by the gateway, from SNI or `Host` | A guest's DNS cache survives a restore, and a table of answers does not. |
| A session that is recovered without its record gets a closed policy | Neither a VM nor a snapshot records the policy. |

## Failures

- smoltcp discards unread data at the end of TIME-WAIT, which lost the last bytes for a slow server. The flow now keeps them.
- With one threshold in the token bucket, a transfer starved DNS. Datagrams now have a reserve.
- With the network card, QEMU 10.0.2 crashed when a restored guest powered off. The suspected cause is
  `migration.announce-rounds=0`, with which a restore frees a timer that the card's reset uses. With `guest_announce=off` it no longer crashes.
- A test that hung after a restore was wrong: its snapshot held a second client, which the server accepted first.

## Throughput

`curl` downloads 64 MiB from a server on the host's loopback: one emulated CPU, a development build, a load average of 15, and the
default limit of 33.6 MB/s, which the larger sizes nearly reach. The sizes alternate. Uploads were not measured.

| MTU | MB/s in three runs |
|---|---|
| 1,500 | 28.0, 25.5, 20.4 |
| 9,000 | 28.4, 32.4, 30.9 |
| 32,000 (chosen) | 32.3, 32.1, 33.3 |

## The cluster's own addresses

At first a host refused only the addresses that its flags named, so another host with a public address was reachable.

| Option | Result |
|---|---|
| Send the hosts' addresses with the assignments | Every registration would cause an update of every host, and the driver would have to call each VM. Not built. |
| Each host polls the replicas, and writes a file that its supervisors read | Chosen. VMs that outlive their agent keep the list, and a cluster on private addresses has an empty one. A new host is reachable until the next poll. |
| Refuse the addresses of every store | Amazon's rotate, and also serve other buckets, so guests' downloads would fail at random. The public services are exempt. |
