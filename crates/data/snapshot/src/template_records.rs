//! The objects that record the registration of templates. A manifest alone does not show one: an
//! interrupted build leaves a manifest too.

use std::collections::BTreeMap;

use sandplane_lifecycle::{Template, TemplateName};
use sandplane_runtime::StoreError;

use crate::format::decode_template_record;
use crate::store::requests::Operation;
use crate::{SnapshotEngine, StallError};

impl SnapshotEngine {
    /// Returns the recorded templates whose names satisfy `is_needed`. Of one name's records that with the
    /// highest floor counts, since the others were never acknowledged. A damaged record is skipped.
    pub async fn read_template_records(
        &self,
        is_needed: impl Fn(&TemplateName) -> bool,
    ) -> Result<Vec<Template>, StallError> {
        let prefix = self.shared.keys.format_template_record_prefix();
        let mut floors = BTreeMap::<TemplateName, u64>::new();
        for key in Operation::new(&self.shared).list_objects(&prefix).await?.into_keys() {
            let parts = key.strip_prefix(&prefix).and_then(|name| name.split_once('@'));
            if let Some((Ok(name), Ok(floor))) =
                parts.map(|(name, floor)| (name.parse(), floor.parse::<u64>()))
            {
                floors.entry(name).and_modify(|it| *it = floor.max(*it)).or_insert(floor);
            }
        }
        floors.retain(|name, _| is_needed(name));
        let mut templates = Vec::new();
        for (name, floor) in floors {
            let (key, operation) =
                (format!("{prefix}{name}@{floor}"), Operation::new(&self.shared));
            let read_record = async || {
                let data = operation.send(self.shared.store.get(&key, None)).await?;
                decode_template_record(&data).map_err(|error| StoreError::Failed(error.to_string()))
            };
            match operation.retry(&key, read_record).await {
                Ok(template) => templates.push(template),
                Err(error) if self.read_cluster_marker().await? => {
                    tracing::error!(template = %name, %error, "the template must be built again");
                }
                Err(error) => return Err(error),
            }
        }
        Ok(templates)
    }
}
