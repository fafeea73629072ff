//! One chain's space in the outline files. Every maintenance step asks for it, and an absence adds
//! thousands of files an hour, so a query does not visit them all.

use std::collections::BTreeMap;
use std::ops::Bound;

use rivenhall_protocol::Height;

#[derive(Default)]
pub(super) struct ChainSpace {
    /// By the chain's lowest height in a file, and that file's number.
    file_bytes: BTreeMap<(Height, u64), u64>,
    total_bytes: u64,
}

impl ChainSpace {
    pub(super) fn insert_file(&mut self, first_height: Height, number: u64, size_bytes: u64) {
        self.remove_file(first_height, number);
        self.file_bytes.insert((first_height, number), size_bytes);
        self.total_bytes += size_bytes;
    }

    pub(super) fn remove_file(&mut self, first_height: Height, number: u64) {
        self.total_bytes -= self.file_bytes.remove(&(first_height, number)).unwrap_or(0);
    }

    /// The space in the files that start above `height`. Visits only the side with fewer files.
    pub(super) fn sum_bytes_above(&self, height: Height) -> u64 {
        let boundary = (height, u64::MAX);
        let mut lower = self.file_bytes.range(..=boundary);
        let (mut lower_bytes, mut upper_bytes) = (0, 0);
        for (_, size_bytes) in self.file_bytes.range((Bound::Excluded(boundary), Bound::Unbounded))
        {
            let Some((_, other_bytes)) = lower.next() else {
                return self.total_bytes - lower_bytes;
            };
            lower_bytes += other_bytes;
            upper_bytes += size_bytes;
        }
        upper_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_is_right_whichever_side_has_fewer_files() {
        let mut space = ChainSpace::default();
        for (number, first_height) in (0..).zip([5, 1, 3, 3, 2, 4]) {
            space.insert_file(Height(first_height), number, 1 << number);
        }
        space.remove_file(Height(2), 4);
        let actual = [0, 1, 2, 3, 4, 5].map(|height| space.sum_bytes_above(Height(height)));
        assert_eq!(actual, [47, 45, 45, 33, 1, 0]);
    }
}
