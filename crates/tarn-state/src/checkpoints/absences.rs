//! Believing that an object is missing only when the bucket itself says so.
//!
//! `object_store` takes any 404 for a missing object. But a proxy that has lost its route answers 404 too, a gateway that is
//! starting may say that the whole bucket is missing, and a checkpoint that is thought lost fails the job.

use futures::stream::BoxStream;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use std::fmt;

/// How S3, Google and Azure say that an object is not there, and that its bucket is not.
const ABSENCES: [&str; 2] = ["NoSuchKey", "BlobNotFound"];
const BUCKET_ABSENCES: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];

/// A bucket whose reads give [`Error::NotFound`] only for an object that is not there.
#[derive(Debug)]
pub(super) struct Confirming<Store>(pub Store);

fn has_code(error: &Error, codes: [&str; 2]) -> bool {
    let text = error.to_string();
    codes.iter().any(|code| text.contains(&format!("<Code>{code}</Code>")))
}

fn is_signed_by_store(error: &Error) -> bool {
    has_code(error, ABSENCES)
}

impl<Store: ObjectStore> Confirming<Store> {
    /// The answer to a `HEAD` has no body, and some stores give none anyway.
    async fn lists(&self, object: &Path) -> Result<bool> {
        match self.0.list_with_delimiter(object.parent().as_ref()).await {
            Ok(listing) => Ok(listing.objects.iter().any(|it| it.location == *object)),
            Err(error) if is_signed_by_store(&error) => Ok(false),
            Err(error) if has_code(&error, BUCKET_ABSENCES) => {
                let source =
                    format!("the bucket is said not to exist; if it is gone for good, create it again: {error}");
                Err(Error::Generic { store: "bucket", source: source.into() })
            }
            Err(error) => Err(doubt(object, &format!("its folder cannot be listed: {error}"))),
        }
    }
}

fn doubt(object: &Path, why: &str) -> Error {
    let source = format!("{object} was answered with 404, perhaps by a proxy, since {why}").into();
    Error::Generic { store: "bucket", source }
}

#[async_trait::async_trait]
impl<Store: ObjectStore> ObjectStore for Confirming<Store> {
    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let is_doubtful = |error: &Error| matches!(error, Error::NotFound { .. }) && !is_signed_by_store(error);
        match self.0.get_opts(location, options.clone()).await {
            // It may have been written between the two requests.
            Err(error) if is_doubtful(&error) && self.lists(location).await? => {
                let again = self.0.get_opts(location, options).await;
                again.map_err(|error| if is_doubtful(&error) { doubt(location, "a listing has it") } else { error })
            }
            outcome => outcome,
        }
    }

    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.0.put_opts(location, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        location: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(location, options).await
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(locations)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }
}

impl<Store: fmt::Display> fmt::Display for Confirming<Store> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
