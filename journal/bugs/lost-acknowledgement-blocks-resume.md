# A resume got 503 although the VM served its binding

Found by a model that wrote none of the code, testing the fix in `guest-handle-and-slow-resumes.md`.

**How it showed.** A partition of the node routes began between a host's receipt of a binding and its acknowledgement. A bare
resume and a guest request through a coordinator failed until it ended.

**Cause.** A resume answers only after the host has applied the epoch (R25), and only the acknowledgement showed that.

**Fix.** After 1 s the replica sends the guest `GET status` under the binding, once a second. A host admits that only under
the applied epoch, so the guest's answer is the same evidence. If the replica cannot reach the guest either, the 503 stays.

**Cost.** Up to four guest requests for a resume whose host is that late. They count as activity, as the resume does.

**Tests.** `a_resume_returns_a_served_binding_whose_acknowledgement_is_lost`, and the case
`core/lost_acknowledgement_blocks_proxied_request`.
