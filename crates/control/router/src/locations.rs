//! Finding the cell of a session.
//!
//! A session is in its id's owner, or in a former owner that had it before the later cell was added. They
//! are asked concurrently, so that it stays reachable while the others are not.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::{HeaderMap, Method, header};
use sandplane_lifecycle::{CellNumber, SessionId};
use sandplane_protocol::api::SessionCell;
use sandplane_protocol::{ApiError, ErrorCode};

use crate::cell::Cell;
use crate::message::BufferedRequest;
use crate::region::Region;

/// 8 MiB.
const CACHE_ENTRY_COUNT: usize = 1 << 20;
const CELL_MASK: u64 = u8::MAX as u64;

/// A direct-mapped cache of hints. An entry is a key's hash, whose lowest byte is replaced by the cell.
pub(crate) struct LocationCache(Box<[AtomicU64]>);

impl Default for LocationCache {
    fn default() -> Self {
        Self((0..CACHE_ENTRY_COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

impl LocationCache {
    /// The token is part of the key, because each tenant has its own ids.
    fn find_entry(&self, id: &SessionId, headers: &HeaderMap) -> (&AtomicU64, u64) {
        let mut hasher = DefaultHasher::new();
        (id, headers.get(header::AUTHORIZATION)).hash(&mut hasher);
        let hash = hasher.finish();
        (&self.0[(hash >> 8) as usize % CACHE_ENTRY_COUNT], hash & !CELL_MASK)
    }

    fn get_hint(&self, id: &SessionId, headers: &HeaderMap) -> Option<CellNumber> {
        let (entry, tag) = self.find_entry(id, headers);
        u8::try_from(entry.load(Ordering::Relaxed) ^ tag)
            .ok()
            .filter(|&number| number > 0)
            .map(CellNumber)
    }

    pub(crate) fn set_hint(&self, id: &SessionId, headers: &HeaderMap, cell: Option<CellNumber>) {
        let (entry, tag) = self.find_entry(id, headers);
        entry.store(tag | cell.map_or(0, |cell| u64::from(cell.0)), Ordering::Relaxed);
    }
}

impl Region {
    /// Returns the owner of `id`, and then its former owners.
    pub(crate) fn list_owners(&self, id: &SessionId) -> Result<Vec<Arc<Cell>>, ApiError> {
        let cells = self.list_cells()?;
        let owner = id.compute_owner(cells[cells.len() - 1].number);
        let owners = std::iter::successors(Some(owner), |&owner| id.compute_former_owner(owner));
        Ok(owners.map(|number| cells[usize::from(number.0) - 1].clone()).collect())
    }

    /// Returns the cell to which a create of `id` is sent first.
    pub(crate) fn guess_creating_cell(
        &self,
        id: &SessionId,
        headers: &HeaderMap,
    ) -> Result<Arc<Cell>, ApiError> {
        match self.locations.get_hint(id, headers) {
            Some(number) => self.get_cell(number),
            None => Ok(self.list_owners(id)?.swap_remove(0)),
        }
    }

    /// Returns the cell to which any other request for `id` is sent first. It asks the cells only if one can
    /// have kept the session.
    pub(crate) async fn guess_cell(
        self: &Arc<Self>,
        id: &SessionId,
        headers: &HeaderMap,
    ) -> Result<Arc<Cell>, ApiError> {
        if let Some(number) = self.locations.get_hint(id, headers) {
            return self.get_cell(number);
        }
        let mut owners = self.list_owners(id)?;
        // An id can name a cell that was added after its create.
        let is_named = id.get_named_cell() == Some(owners[0].number);
        let (is_impaired, _) = owners[0].get_rank();
        if (is_named && !is_impaired) || !owners[1..].iter().any(|cell| cell.may_hold_foreign_ids())
        {
            return Ok(owners.swap_remove(0));
        }
        self.locate_session(id, headers).await
    }

    /// Returns the cell that has `id` or would create it, as the cells say.
    pub(crate) async fn locate_session(
        self: &Arc<Self>,
        id: &SessionId,
        headers: &HeaderMap,
    ) -> Result<Arc<Cell>, ApiError> {
        let request = BufferedRequest::new(Method::GET, format!("/v1/cell/sessions/{id}"), headers);
        'regions: loop {
            let (known_count, owners) = (self.list_cells()?.len(), self.list_owners(id)?);
            let request = &request;
            let mut answers = FuturesUnordered::from_iter(owners.iter().map(|cell| async move {
                (
                    cell,
                    cell.exchange(request)
                        .await
                        .and_then(|response| response.decode::<SessionCell>()),
                )
            }));
            let mut first_error = None;
            while let Some((cell, answer)) = answers.next().await {
                match answer {
                    Ok(SessionCell { cell: Some(number), is_referral: false }) => {
                        self.locations.set_hint(id, headers, Some(number));
                        return self.get_cell(number);
                    }
                    Ok(SessionCell { cell: Some(number), .. })
                        if usize::from(number.0) > known_count =>
                    {
                        self.refresh_from(cell, headers).await?;
                        if self.list_cells()?.len() > known_count {
                            continue 'regions;
                        }
                    }
                    Ok(_) => {}
                    Err(error)
                        if error.code == ErrorCode::Unauthenticated
                            && cell.number == CellNumber::FIRST =>
                    {
                        return Err(error);
                    }
                    Err(error) => _ = first_error.get_or_insert(error),
                }
            }
            return Err(first_error.unwrap_or_else(|| {
                ErrorCode::Unavailable.with_message(format_args!(
                    "cell {} is taking over session id {id}; if this lasts, run `sandplane cell sync`",
                    owners[0].number
                ))
            }));
        }
    }
}
