# The scrub read one marker key for each pack

- **Found by** a model that wrote none of the code, with `limits/scrub_exhausts_marker_prefix`: a limit on each prefix's request rate slowed a drain and made the host `store_unreachable`.
- **Cause:** each pack's read was followed by one of the marker.
- **Fix:** the host's challenge replaces that read ([design](../pin-evidence.md)). A repair still reads the marker.
- **Uploads** each read it too, which at 800 hosts reaches a prefix's 5,500 GETs a second with 7 uploads a second on each. They now share reads: a host starts one every 250 ms at most, and an upload accepts any that
  began after its packs were stored. Trusting a read of the last second was rejected, because the volume can change between that read and the PUTs.
- **Tests:** the script, and `engine/marker.rs`.
- **Cost:** an upload that closely follows another on its host ends up to about 200 ms later.
