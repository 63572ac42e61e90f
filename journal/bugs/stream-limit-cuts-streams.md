# One stream too many cut all streams of a guest

Known from the documents, and reproduced by a model that wrote none of the code.

## How it showed

The 257th open request of a QEMU guest closed every other one.

## Cause

`yamux` ends the whole connection when either side exceeds its limit, and nothing counted streams before opening one.

## Fix

The supervisor admits 224 requests, and answers further ones with 503. The limit of `yamux` is now 4,096. The margin of 32 is for
guests of earlier templates, which keep the limit of 256 and also count streams that are closing. Cost: 32 fewer open requests.

## Tests

`request_above_the_limit_is_refused_until_another_ends`, and the case `sdk/stream_limit_cuts_streams`.
