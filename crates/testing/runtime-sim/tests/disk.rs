//! Durability and disk faults.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::Duration;

use sandplane_runtime::Disk;
use sandplane_runtime_sim::{MachineConfig, Simulation};

#[test]
fn power_loss_keeps_synced_data_and_damages_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let simulation = Simulation::new(seed);
        let machine = simulation.add_machine("node", MachineConfig::default());
        let disk = machine.disk();
        simulation.block_on(async {
            let file = disk.open("old").await.unwrap();
            file.write_at(0, vec![1; 100].into()).await.unwrap();
            file.sync().await.unwrap();
            disk.sync_directory().await.unwrap();
            file.write_at(100, vec![2; 2000].into()).await.unwrap();
            disk.rename("old", "new").await.unwrap();
        });
        machine.lose_power();
        let mut files = disk.take_image().files;
        let (name, contents) = files.pop_first().unwrap();
        assert!(files.is_empty());
        assert_eq!(contents[..100], [1; 100]);
        let tail = match contents.len() {
            100 => "lost",
            _ if contents.contains(&0) => "holes",
            2100 => "complete",
            _ => "prefix",
        };
        outcomes.insert((name, tail));
    }
    assert_eq!(outcomes.len(), 8, "{outcomes:?}");
}

#[test]
fn full_stalled_and_rolled_back_disk() {
    let simulation = Simulation::new(0);
    let disk = simulation.add_machine("node", MachineConfig::default()).disk();
    simulation.block_on(async {
        let file = disk.open("log").await.unwrap();
        file.write_at(0, "first".into()).await.unwrap();
        let image = disk.take_image();

        disk.set_full(true);
        file.write_at(0, "FIRST".into()).await.unwrap();
        let error = file.write_at(5, "second".into()).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull);

        disk.stall_syncs(Duration::from_secs(5));
        file.sync().await.unwrap();
        assert!(simulation.now() > Duration::from_secs(5));

        disk.restore_image(image);
        assert_eq!(disk.open("log").await.unwrap().read_at(0, 5).await.unwrap(), "first");
        disk.erase();
        assert!(disk.list().await.unwrap().is_empty());
    });
}
