//! The two calls of etcd's API that are needed. Field numbers are those of its `rpc.proto`.

use anyhow::{Context, Result, ensure};
use bytes::{BufMut, Bytes};
use h2::client::SendRequest;
use prost::Message;
use tokio::net::TcpStream;

/// So that flow control never makes etcd wait.
const WINDOW_BYTES: u32 = 16 << 20;
/// A flag for compression, and a length.
const PREFIX_BYTES: usize = 5;

/// One connection, which carries any number of calls at once.
#[derive(Clone)]
pub(super) struct Connection(SendRequest<Bytes>);

impl Connection {
    pub(super) async fn open(address: &str) -> Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let (requests, connection) =
            h2::client::Builder::new().initial_connection_window_size(WINDOW_BYTES).handshake(socket).await?;
        tokio::spawn(connection);
        Ok(Self(requests))
    }

    /// Whether the key was absent, and so has been put.
    pub(super) async fn put_if_absent(&self, key: &[u8], value: &[u8]) -> Result<bool> {
        let compare = Compare { target: CREATE, key: key.into(), create_revision: Some(0) };
        let put = Some(Put { key: key.into(), value: value.into() });
        let txn = Txn { compare: vec![compare], success: vec![Operation { put }] };
        Ok(self.call::<TxnReply>("KV/Txn", &txn).await?.succeeded)
    }

    pub(super) async fn is_to_leader(&self) -> Result<bool> {
        let status: Status = self.call("Maintenance/Status", &()).await?;
        Ok(status.header.is_some_and(|header| header.member_id == status.leader))
    }

    async fn call<Reply: Message + Default>(&self, method: &str, request: &impl Message) -> Result<Reply> {
        let mut frame = vec![0];
        frame.put_u32(request.encoded_len().try_into()?);
        request.encode(&mut frame)?;
        let head = http::Request::post(format!("http://etcd/etcdserverpb.{method}"))
            .header("content-type", "application/grpc")
            .header("te", "trailers");
        let (reply, mut body) = self.0.clone().ready().await?.send_request(head.body(())?, false)?;
        body.send_data(frame.into(), true)?;

        let (head, mut body) = reply.await?.into_parts();
        let mut frame = Vec::new();
        while let Some(data) = body.data().await.transpose()? {
            body.flow_control().release_capacity(data.len())?;
            frame.extend(data);
        }
        // An error may come as headers alone.
        let trailers = body.trailers().await?.unwrap_or(head.headers);
        let is_ok = trailers.get("grpc-status").is_some_and(|status| status == "0");
        ensure!(is_ok, "etcd said {:?}", trailers.get("grpc-message"));
        Ok(Reply::decode(frame.get(PREFIX_BYTES..).context("etcd's reply is cut short")?)?)
    }
}

/// What to compare: the revision that created the key, which is 0 if there is none. The default test is equality.
const CREATE: i32 = 1;

#[derive(Message)]
struct Txn {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<Operation>,
}

#[derive(Message)]
struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "vec", tag = "3")]
    key: Vec<u8>,
    #[prost(int64, optional, tag = "5")]
    create_revision: Option<i64>,
}

#[derive(Message)]
struct Operation {
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
}

#[derive(Message)]
struct Put {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
}

#[derive(Message)]
struct TxnReply {
    #[prost(bool, tag = "2")]
    succeeded: bool,
}

#[derive(Message)]
struct Status {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(Message)]
struct Header {
    #[prost(uint64, tag = "2")]
    member_id: u64,
}
