# The scrub read one marker key for each pack

- **Found by** a model that wrote none of the code, with `limits/scrub_exhausts_marker_prefix`: a limit on each prefix's request rate slowed a drain and made the host `store_unreachable`.
- **Cause:** each pack's read was followed by one of the marker.
- **Fix:** the host's challenge replaces that read ([design](../pin-evidence.md)). A repair still reads the marker, and so does each upload.
- **Tests:** the script.
