use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::sync::oneshot;

use crate::Error;

/// The answer to a request that is already under way. Dropping it does not take the request back.
#[derive(Debug)]
pub struct Answer<T>(oneshot::Receiver<Result<T, Error>>);

impl<T: Send + 'static> Answer<T> {
    /// A callback, and the future of what it is called with.
    pub(crate) fn pair() -> (impl FnOnce(Result<T, Error>) + Send + 'static, Self) {
        let (sender, receiver) = oneshot::channel();
        (move |result| drop(sender.send(result)), Self(receiver))
    }
}

impl<T> Future for Answer<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|sent| sent.unwrap_or(Err(Error::Closed)))
    }
}
