//! The bridge of any release, between the example `checkout` and a provider of payments.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use serde_json::Value;
use tess_cluster::private_host;

use crate::{Operators, Up, run};

/// The value of each entry that the provider has seen, by its `Idempotency-Key`.
pub type Posts = BTreeMap<String, Value>;

pub struct Shop {
    pub bridge: Up,
    address: String,
    token: String,
    posts: Arc<Mutex<Posts>>,
}

impl Shop {
    /// The provider answers 503 for every order after `last_paid`.
    pub fn open(tess: &Operators, flags: &[&str], last_paid: u64) -> Result<Self> {
        Self::open_for(["shop", "charges", "charged"], tess, flags, last_paid)
    }

    /// The same for any cell, outbox and acknowledging method.
    pub fn open_for(
        [cell, outbox, method]: [&str; 3],
        tess: &Operators,
        flags: &[&str],
        last_paid: u64,
    ) -> Result<Self> {
        let host = private_host()?;
        let (provider, address) = (TcpListener::bind((&*host, 0))?, format!("{host}:7300"));
        let settings = format!(
            "listen = '{address}'\n[[outbox]]\ncell = '{cell}'\nname = '{outbox}'\nacknowledge = '{method}'\nurl = 'http://{}/'\n",
            provider.local_addr()?
        );
        fs::write(tess.root.join("bridge.toml"), settings)?;
        let posts = Arc::<Mutex<Posts>>::default();
        let seen = posts.clone();
        std::thread::spawn(move || {
            provider.incoming().flatten().for_each(|socket| _ = answer(&socket, &seen, last_paid));
        });
        let bridge = Up::start(tess.command("bridge --config bridge.toml").args(flags))?;
        let token = fs::read_to_string(tess.root.join("network/bridge.token"))?.trim().to_owned();
        Ok(Self { bridge, address, token, posts })
    }

    /// Sends that customer's one request, and returns the bridge's answer.
    pub fn order(&self, customer: &str) -> Result<Value> {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--fail-with-body", "--noproxy", "*", "--oauth2-bearer", &self.token])
            .args(["--header", &format!("Idempotency-Key: basket-of-{customer}")])
            .args(["--data-binary", &format!(r#"["{customer}", 500]"#)])
            .arg(format!("http://{}/call/shop/place", self.address));
        Ok(serde_json::from_str(&run(&mut curl)?)?)
    }

    pub fn posts(&self) -> Posts {
        self.posts.lock().expect("the provider does not panic").clone()
    }
}

fn answer(mut socket: &TcpStream, posts: &Mutex<Posts>, last_paid: u64) -> Result<()> {
    let mut reader = BufReader::new(socket);
    let head =
        Vec::from_iter((&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let header =
        |name: &str| head.iter().find_map(|line| line.strip_prefix(name)).context("a header is missing");
    let mut body = vec![0; header("content-length: ")?.parse()?];
    reader.read_exact(&mut body)?;
    let charge = serde_json::from_slice::<Value>(&body)?["value"].take();
    let status = if charge["order"].as_u64() > Some(last_paid) { 503 } else { 200 };
    posts.lock().expect("nothing panics with it").insert(header("idempotency-key: ")?.into(), charge);
    Ok(write!(socket, "HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")?)
}
