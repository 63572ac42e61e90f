//! The S3 operations. `s3s` parses requests, verifies signatures and answers the operations that
//! are missing here with `NotImplemented`.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use async_trait::async_trait;
use s3s::dto::{self, ETag, ETagCondition, Timestamp};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use sandplane_runtime_tokio::run_blocking;
use sandplane_throttle::{Rejection, RequestKind};

use crate::StoreState;
use crate::bucket::Bucket;
use crate::listing::ListQuery;
use crate::streaming::{Upload, stream_download};

/// S3's limit on a single PUT.
const MAX_OBJECT_BYTES: u64 = 5 << 30;
/// S3's limit on a page of a listing and on a batch delete.
const MAX_KEYS: usize = 1000;

pub(crate) struct S3Handler(pub(crate) Arc<StoreState>);

impl S3Handler {
    fn get_bucket(&self, name: &str) -> S3Result<Arc<Bucket>> {
        let bucket = self.0.directory.get_bucket(name);
        bucket.ok_or_else(|| s3_error!(NoSuchBucket, "bucket {name:?} does not exist"))
    }

    /// Applies the profile's latency, errors and rate limits to one request.
    async fn admit_request(
        &self,
        kind: RequestKind,
        bucket: &str,
        key: &str,
    ) -> S3Result<Arc<Bucket>> {
        self.0.model.admit(kind, key).await.map_err(|rejection| match rejection {
            Rejection::Throttled => {
                self.0.counters.lock().throttled_requests += 1;
                s3_error!(SlowDown, "{rejection}")
            }
            Rejection::InjectedError => {
                self.0.counters.lock().injected_errors += 1;
                s3_error!(InternalError, "{rejection}")
            }
        })?;
        self.get_bucket(bucket)
    }

    /// Runs `job` on the blocking pool, and keeps the data directory locked until it ends.
    async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let state = self.0.clone();
        let job = run_blocking(move || {
            let _state = state;
            job()
        });
        job.await.map_err(convert_io_error)
    }

    async fn open_object(
        &self,
        bucket: &str,
        key: String,
        conditions: Conditions,
    ) -> S3Result<(File, Metadata)> {
        self.0.counters.lock().get_requests += 1;
        let bucket = self.admit_request(RequestKind::Read, bucket, &key).await?;
        let object = self.run_job(move || bucket.open_object(&key)).await?;
        let (file, metadata) = object.ok_or_else(|| s3_error!(NoSuchKey, "no such object"))?;
        if !conditions.is_match_satisfied(Some(&metadata)) {
            return Err(s3_error!(PreconditionFailed, "If-Match does not hold"));
        }
        if !conditions.is_none_match_satisfied(Some(&metadata)) {
            return Err(s3_error!(NotModified));
        }
        Ok((file, metadata))
    }

    async fn delete_keys(&self, bucket: &str, keys: Vec<String>) -> S3Result<Vec<io::Result<()>>> {
        self.0.counters.lock().delete_requests += 1;
        let first_key = keys.first().map_or("", String::as_str);
        let bucket = self.admit_request(RequestKind::Write, bucket, first_key).await?;
        self.run_job(move || bucket.delete_objects(&keys)).await
    }
}

#[async_trait]
impl S3 for S3Handler {
    async fn put_object(
        &self,
        request: S3Request<dto::PutObjectInput>,
    ) -> S3Result<S3Response<dto::PutObjectOutput>> {
        self.0.counters.lock().put_requests += 1;
        let input = request.input;
        let length = input.content_length.and_then(|length| u64::try_from(length).ok());
        let length = length.ok_or_else(|| s3_error!(MissingContentLength))?;
        if length > MAX_OBJECT_BYTES {
            return Err(s3_error!(EntityTooLarge, "an object is at most {MAX_OBJECT_BYTES} bytes"));
        }
        // XML cannot carry these characters, so no listing could return the key.
        if input.key.chars().any(|character| character.is_ascii_control()) {
            return Err(s3_error!(InvalidArgument, "key {:?} has a control character", input.key));
        }
        let upload = Upload {
            body: input.body.unwrap_or_else(|| s3s::Body::empty().into()),
            length,
            content_md5: input.content_md5,
            reporter: request.extensions.get().cloned(),
        };
        let bucket = match self.admit_request(RequestKind::Write, &input.bucket, &input.key).await {
            Ok(bucket) => bucket,
            Err(error) => {
                upload.discard().await;
                return Err(error);
            }
        };
        let file = upload.receive(&self.0).await?;
        let conditions =
            Conditions { if_match: input.if_match, if_none_match: input.if_none_match };
        let metadata = self.run_job(move || {
            bucket.publish_object(&input.key, file, |current| {
                conditions.is_match_satisfied(current)
                    && conditions.is_none_match_satisfied(current)
            })
        });
        let metadata = metadata.await?.ok_or_else(|| {
            s3_error!(PreconditionFailed, "If-Match or If-None-Match does not hold")
        })?;
        let e_tag = Some(compute_etag(&metadata));
        Ok(S3Response::new(dto::PutObjectOutput { e_tag, ..Default::default() }))
    }

    async fn get_object(
        &self,
        request: S3Request<dto::GetObjectInput>,
    ) -> S3Result<S3Response<dto::GetObjectOutput>> {
        let dto::GetObjectInput { bucket, key, if_match, if_none_match, range, .. } = request.input;
        let conditions = Conditions { if_match, if_none_match };
        let (file, metadata) = self.open_object(&bucket, key, conditions).await?;
        let length = metadata.len();
        let range = range.map(|range| range.check(length)).transpose()?;
        // A suffix range of an empty object is empty, and is answered as a whole object.
        let range = range.filter(|range| !range.is_empty());
        let content_range =
            range.as_ref().map(|range| format!("bytes {}-{}/{length}", range.start, range.end - 1));
        let range = range.unwrap_or(0..length);
        Ok(S3Response::new(dto::GetObjectOutput {
            content_length: Some((range.end - range.start).cast_signed()),
            content_range,
            e_tag: Some(compute_etag(&metadata)),
            last_modified: get_modification_time(&metadata),
            body: Some(stream_download(self.0.clone(), file, range)),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<dto::HeadObjectInput>,
    ) -> S3Result<S3Response<dto::HeadObjectOutput>> {
        let dto::HeadObjectInput { bucket, key, if_match, if_none_match, .. } = request.input;
        let (_, metadata) =
            self.open_object(&bucket, key, Conditions { if_match, if_none_match }).await?;
        Ok(S3Response::new(dto::HeadObjectOutput {
            content_length: Some(metadata.len().cast_signed()),
            e_tag: Some(compute_etag(&metadata)),
            last_modified: get_modification_time(&metadata),
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<dto::ListObjectsV2Input>,
    ) -> S3Result<S3Response<dto::ListObjectsV2Output>> {
        self.0.counters.lock().list_requests += 1;
        let input = request.input;
        let query = parse_list_query(&input)?;
        let max_keys = query.max_entries as i32;
        let bucket = self.admit_request(RequestKind::Read, &input.bucket, &query.prefix).await?;
        let (page, metadata) = self.run_job(move || bucket.list_objects(&query)).await?;
        let describe_object = |(key, metadata): (String, Option<Metadata>)| {
            metadata.map(|metadata| dto::Object {
                key: Some(key),
                size: Some(metadata.len().cast_signed()),
                e_tag: Some(compute_etag(&metadata)),
                last_modified: get_modification_time(&metadata),
                ..Default::default()
            })
        };
        let objects: Vec<_> =
            page.keys.into_iter().zip(metadata).filter_map(describe_object).collect();
        let common_prefixes = page.common_prefixes.into_iter();
        Ok(S3Response::new(dto::ListObjectsV2Output {
            key_count: Some((objects.len() + common_prefixes.len()) as i32),
            contents: Some(objects),
            common_prefixes: Some(
                common_prefixes.map(|prefix| dto::CommonPrefix { prefix: Some(prefix) }).collect(),
            ),
            is_truncated: Some(page.next_start_after.is_some()),
            next_continuation_token: page.next_start_after.map(hex::encode),
            max_keys: Some(max_keys),
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            start_after: input.start_after,
            continuation_token: input.continuation_token,
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<dto::DeleteObjectInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectOutput>> {
        if request.input.if_match.is_some() {
            return Err(s3_error!(NotImplemented, "conditional deletes are not supported"));
        }
        let results = self.delete_keys(&request.input.bucket, vec![request.input.key]).await?;
        results.into_iter().collect::<io::Result<()>>().map_err(convert_io_error)?;
        Ok(S3Response::new(dto::DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<dto::DeleteObjectsInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectsOutput>> {
        let dto::Delete { objects, quiet } = request.input.delete;
        if objects.len() > MAX_KEYS {
            return Err(s3_error!(MalformedXML, "a request deletes at most {MAX_KEYS} objects"));
        }
        if objects.iter().any(|object| object.e_tag.is_some()) {
            return Err(s3_error!(NotImplemented, "conditional deletes are not supported"));
        }
        let keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
        let results = self.delete_keys(&request.input.bucket, keys.clone()).await?;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for (key, result) in keys.into_iter().map(Some).zip(results) {
            match result {
                Ok(()) => deleted.push(dto::DeletedObject { key, ..Default::default() }),
                Err(error) => errors.push(dto::Error {
                    key,
                    code: Some("InternalError".to_owned()),
                    message: Some(error.to_string()),
                    version_id: None,
                }),
            }
        }
        Ok(S3Response::new(dto::DeleteObjectsOutput {
            deleted: (quiet != Some(true)).then_some(deleted),
            errors: Some(errors),
            ..Default::default()
        }))
    }

    async fn create_bucket(
        &self,
        request: S3Request<dto::CreateBucketInput>,
    ) -> S3Result<S3Response<dto::CreateBucketOutput>> {
        let state = self.0.clone();
        self.run_job(move || state.directory.create_bucket(&request.input.bucket)).await?;
        Ok(S3Response::new(dto::CreateBucketOutput::default()))
    }

    async fn head_bucket(
        &self,
        request: S3Request<dto::HeadBucketInput>,
    ) -> S3Result<S3Response<dto::HeadBucketOutput>> {
        self.get_bucket(&request.input.bucket).map(|_| S3Response::new(Default::default()))
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<dto::GetBucketLocationInput>,
    ) -> S3Result<S3Response<dto::GetBucketLocationOutput>> {
        self.get_bucket(&request.input.bucket).map(|_| S3Response::new(Default::default()))
    }
}

/// The conditional headers of a request. Each test takes the current object, if there is one.
struct Conditions {
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
}

impl Conditions {
    fn is_match_satisfied(&self, object: Option<&Metadata>) -> bool {
        self.if_match.as_ref().is_none_or(|condition| is_etag_match(condition, object))
    }

    fn is_none_match_satisfied(&self, object: Option<&Metadata>) -> bool {
        self.if_none_match.as_ref().is_none_or(|condition| !is_etag_match(condition, object))
    }
}

fn is_etag_match(condition: &ETagCondition, object: Option<&Metadata>) -> bool {
    object.is_some_and(|metadata| {
        condition.as_etag().is_none_or(|etag| etag.weak_cmp(&compute_etag(metadata)))
    })
}

/// Identifies a version of a file. The hyphens tell clients that this is not an MD5 digest.
fn compute_etag(metadata: &Metadata) -> ETag {
    let (seconds, nanos) = (metadata.mtime(), metadata.mtime_nsec());
    ETag::Strong(format!("{:x}-{seconds:x}-{nanos:x}-{:x}", metadata.ino(), metadata.len()))
}

fn get_modification_time(metadata: &Metadata) -> Option<Timestamp> {
    metadata.modified().ok().map(Timestamp::from)
}

fn parse_list_query(input: &dto::ListObjectsV2Input) -> S3Result<ListQuery> {
    let start_after = match &input.continuation_token {
        Some(token) => hex::decode(token)
            .ok()
            .and_then(|bytes| String::from_utf8(bytes).ok())
            .ok_or_else(|| s3_error!(InvalidArgument, "continuation-token is malformed"))?,
        None => input.start_after.clone().unwrap_or_default(),
    };
    let max_keys = input.max_keys.map_or(Ok(MAX_KEYS), usize::try_from);
    Ok(ListQuery {
        prefix: input.prefix.clone().unwrap_or_default(),
        delimiter: input.delimiter.clone().unwrap_or_default(),
        start_after,
        max_entries: max_keys
            .map_err(|_| s3_error!(InvalidArgument, "max-keys is negative"))?
            .min(MAX_KEYS),
    })
}

pub(crate) fn convert_io_error(error: io::Error) -> S3Error {
    tracing::warn!(%error, "the data directory failed");
    s3_error!(InternalError, "the data directory failed: {error}")
}
