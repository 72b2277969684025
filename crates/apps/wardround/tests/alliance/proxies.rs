//! A proxy that the environment names is used, or nothing is sent.

use std::io::ErrorKind::WouldBlock;
use std::net::TcpListener;

use crate::office::Office;

#[tokio::test]
async fn no_command_goes_round_a_proxy_whose_address_cannot_be_read() {
    let (office, node) = (Office::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = node.local_addr().unwrap();
    office.run(&format!("alliance create --root root --node https://{address}")).await;
    office.run("alliance issue operator olga --root root --out olga").await;
    office.admit("mercy", "").await;
    for line in [
        "status --kit olga --timeout 1s",
        "doctor --kit mercy --timeout 1s",
        "site --kit mercy --state s -- true",
    ] {
        let proxy = format!("http://localhost:top#secret@{address}");
        let output = office.command(line).env("WARDROUND_PROXY", proxy).output().await.unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && said.contains("WARDROUND_PROXY is not"), "`{line}`: {said}");
        assert!(said.contains("percent-encode") && !said.contains("secret@"), "`{line}`: {said}");
    }
    node.set_nonblocking(true).unwrap();
    assert_eq!(node.accept().unwrap_err().kind(), WouldBlock);
}
