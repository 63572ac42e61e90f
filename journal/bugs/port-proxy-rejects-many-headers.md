# A response with over 100 header fields gave 502

Found by a model that wrote none of the code, testing guest ports.

## How it showed

A page that set 120 cookies failed with 502.

## Cause

Three HTTP clients on the way had hyper's default limit of 100 fields.

## Fix

The guest agent accepts 500, and the hops after it 512. Cost: hyper allocates its header slots on the heap for each response.

## Tests

`response_with_many_headers_is_forwarded`, and the case `e2b/port_proxy_rejects_many_headers`, which covers all hops.
