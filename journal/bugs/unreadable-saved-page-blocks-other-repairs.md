# One lost page with a damaged copy blocked the repair of all others

Found by a model that wrote none of the code, testing the repair of lost pages.

**How it showed.** After a read of such a page, a read of another lost page, whose pack was intact, got no answer.

**Cause.** The agent retried one fixed set of pages without limit, and one unreadable page failed the whole set.

**Fix.** Each attempt offers the pages that it could read. Newly lost pages get a repair of their own, and first attempts and
retries have separate buffers of 8 MiB for each VM, so that no retry delays a first attempt.

**Tests.** `lost_page_with_a_damaged_copy_blocks_no_other_repair`, and the case `disk/unreadable_saved_page_blocks_other_repairs`.
