//! Bug 705. A job that clears old logs costs a running node no record.

use std::fs;
use std::sync::Arc;

use tess_disk::{Disk, Log};
use tess_node::DataFolder;
use tess_protocol::{NodeId, NodeIndex, SubnetId};

#[test]
fn segments_that_are_removed_under_an_open_log_are_back_after_the_next_sync() {
    for removed in [1, 3, usize::MAX] {
        let (dir, node) = (tempfile::tempdir().unwrap(), NodeId { subnet: SubnetId(0), index: NodeIndex(0) });
        let folder = Arc::new(DataFolder::open(dir.path(), Default::default(), node).unwrap());
        let mut log = Log::open(folder.clone()).unwrap().0.with_segment_bytes(1000);
        let records = Vec::from_iter((0..40).map(|number| vec![number; 100]));

        for (height, record) in (0..).zip(&records) {
            if [30, 31, 39].contains(&height) {
                let names = folder.list().unwrap();
                names.iter().take(removed).for_each(|name| fs::remove_file(dir.path().join(name)).unwrap());
            }
            log.append(height, record);
            log.sync().unwrap();
        }

        drop(log);
        let (_, recovered) = Log::open(folder).unwrap();
        assert!(recovered.records == records && !recovered.damaged, "{} are left", recovered.records.len());
    }
}
