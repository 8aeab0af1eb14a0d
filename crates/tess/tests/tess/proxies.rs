//! A gateway behind real nginx and HAProxy, set up as `docs/operate/gateways.md` says.

use std::net::TcpStream;
use std::process::Command;
use std::{env, fs};

use tess_cluster::GatewayConfig;
use tess_protocol::api::Response;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;

use crate::gateway::{Front, Socket};
use crate::gateway_edge::{one_node, watch};
use crate::net::eventually;
use crate::site::Leashed;

const NGINX: &str = r#"
    daemon off; master_process off; pid nginx.pid; error_log stderr;
    events {}
    http {
        access_log off;
        client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
        server {
            listen HOST:7300;
            location / {
                proxy_pass http://HOST:7200;
                proxy_http_version 1.1;
                proxy_set_header Upgrade $http_upgrade;
                proxy_set_header Connection $http_connection;
                proxy_set_header X-Forwarded-For $remote_addr;
                proxy_set_header Forwarded "";
            }
        }
    }
"#;

const HAPROXY: &str = "
    global
        maxconn 100
    listen gateways
        bind HOST:7300
        timeout connect 10m
        timeout client 10m
        timeout server 10m
";
const HAPROXY_HTTP: &str = "
        mode http
        option forwardfor
        http-request del-header Forwarded
        server one HOST:7200
";
const HAPROXY_TCP: &str = "
        mode tcp
        server one HOST:7200 send-proxy-v2
";

/// Each address may have one of the gateway's 16 feeds. The third page shares the first one's address, and claims another.
async fn pages_are_told_apart(command: &str, settings: &str, list: fn(&mut GatewayConfig)) {
    let (net, dir) = (one_node().await, tempfile::tempdir().unwrap());
    let front = Front::start(&net, |config| {
        config.limits.feeds = Some(16);
        list(config);
    });
    let (host, words) = (front.address.split(':').next().unwrap(), Vec::from_iter(command.split(' ')));
    fs::write(dir.path().join("proxy.conf"), settings.replace("HOST", host)).unwrap();
    let (address, path) = (format!("{host}:7300"), format!("{}:/usr/sbin", env::var("PATH").unwrap()));
    let _proxy = Leashed::spawn(Command::new(words[0]).args(&words[1..]).env("PATH", path).current_dir(&dir));
    eventually("the proxy to listen", async || TcpStream::connect(&address).ok()).await;

    let (mut sockets, mut are_served) = (Vec::new(), Vec::new());
    for (tag, own) in (0..).zip([10, 11, 10]) {
        let mut request = format!("ws://{address}/v1/socket").into_client_request().unwrap();
        for (name, claim) in [("x-forwarded-for", "192.0.2."), ("forwarded", "for=192.0.2.")] {
            request.headers_mut().insert(name, format!("{claim}{tag}").parse().unwrap());
        }
        let mut socket = Socket::from_host(own, request, &address).await;
        socket.send(&[watch(tag)]).await;
        are_served.push(matches!(socket.receive(1).await[0], Response::Update(_, Ok(_))));
        sockets.push(socket);
    }

    assert_eq!(are_served, [true, true, false]);
}

fn list_as_http(config: &mut GatewayConfig) {
    config.listen.http_proxies = vec![[127, 0, 0, 1].into()];
}

#[tokio::test]
async fn pages_behind_nginx_each_have_their_own_share() {
    pages_are_told_apart("nginx -p . -e stderr -c proxy.conf", NGINX, list_as_http).await;
}

#[tokio::test]
async fn pages_behind_haproxy_each_have_their_own_share_when_it_speaks_http() {
    pages_are_told_apart("haproxy -db -f proxy.conf", &[HAPROXY, HAPROXY_HTTP].concat(), list_as_http).await;
}

#[tokio::test]
async fn pages_behind_haproxy_each_have_their_own_share_when_it_passes_tcp() {
    let list = |config: &mut GatewayConfig| config.listen.proxies = vec![[127, 0, 0, 1].into()];
    pages_are_told_apart("haproxy -db -f proxy.conf", &[HAPROXY, HAPROXY_TCP].concat(), list).await;
}
