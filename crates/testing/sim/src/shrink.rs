//! Reduces the fault list of a failing run.

use crate::Fault;

/// Returns a sublist of `faults` for which `still_fails` holds, and from which no single fault can
/// be removed. `still_fails(faults)` must hold.
pub fn shrink_faults(
    faults: &[Fault],
    mut still_fails: impl FnMut(&[Fault]) -> bool,
) -> Vec<Fault> {
    let mut kept = faults.to_vec();
    let mut chunk_length = kept.len();
    while chunk_length > 0 {
        let previous_length = kept.len();
        let mut start = 0;
        while start < kept.len() {
            let end = kept.len().min(start + chunk_length);
            let candidate = [&kept[..start], &kept[end..]].concat();
            if still_fails(&candidate) {
                kept = candidate;
            } else {
                start = end;
            }
        }
        // Removing a fault changes the timing, which can make an earlier one removable.
        if chunk_length > 1 || kept.len() == previous_length {
            chunk_length /= 2;
        }
    }
    kept
}
