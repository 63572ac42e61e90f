# Valid container images were refused, and whiteouts were ignored (fixed)

A model that wrote none of the code found the two refusals. The rest came from comparing the merge with the OCI image specification.

| Input | Result | Cause |
|---|---|---|
| An attribute with the byte 0x0a, such as two capabilities | `malformed pax extension` | The `tar` crate splits PAX records at newlines |
| A file or hard link below a lower layer's symbolic link | The build failed | Paths were compared as text |
| A whiteout below such a link | The file stayed | The same |
| `.wh..`; a file whose directory has no entry, and is then deleted | The directory vanished | The name was not checked; only entries were in the tree |
| A GNU header with a time before 1970 | The build failed | It was copied as an unsigned number |
| A gzip layer with a damaged byte | Wrong contents | Reading ended before the checksum |

**Fix.** `tar-core`, the header parser of the composefs project, reads the layers. The `tar` crate's raw mode was the alternative, but it ignores the PAX `size` of a file
of 8 GiB, and sparse files. Each path's parents are resolved in the merged tree as after a `chroot`, so no path of the output leads through a link.

Whiteouts apply only to lower layers, so all of a layer's come first, whatever their position. Resolving them in order would let `d -> e` and then `d/.wh.f` delete `e/f`.
Resolving them in the lower tree alone would let an opaque directory that replaces a link empty the link's target. So a whiteout follows only the links that its layer keeps.

**Cost.** One more dependency. A path has at most 4,096 bytes and 40 links, and an entry's headers 2 MiB. Because each layer is read to its end, a build now refuses zeros after a zstd stream, and other trailing bytes after a gzip stream.

Another model found that the first fix refused an unnamed root, a sparse file with over 10,000 ranges, and zeros after a gzip stream (`guests/unusual_layers_fail_image_build`). The parser's defaults and the check of the checksum caused that.

**Tests.** `template/layers/tests.rs`, and the cases `guests/newline_in_attribute_fails_image_build`, `guests/symbolic_link_parent_fails_image_build` and `guests/whiteout_below_symbolic_link_is_ignored`.
