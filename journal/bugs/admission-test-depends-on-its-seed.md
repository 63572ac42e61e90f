# The test of waiting resumes caught its planted bug only on some seeds

Found by a full run of the tests, after changes that touched no admission code.

**How it showed.** `resumes_that_wait_for_a_drain_delay_no_other_resume` failed, because the unrelated resume took 10 ms with
`waiting_request_keeps_permit`. Of seeds 0 to 7, one caught that bug, and two did on the earlier code, on which seed 0 was one of them.

**Cause.** The test measured 2 s after the waiting resumes had begun. By then only some had reached their long wait, so a permit was usually free.

**Fix.** The test keeps that measurement, and adds one 8 s later. Both have the former bound, and the seed is unchanged. A loop over 30 seeds
showed no failure. [Its review](../test-integrity.md) found it stricter on the product.
