//! Requests that may take any time, for as long as the node sends heartbeats or the reply keeps coming.

use std::time::Duration;

use wardround_net::reqwest::{RequestBuilder, StatusCode};
use wardround_protocol::{HEARTBEAT, HEARTBEATS_HEADER};

use super::{Download, Node};
use crate::Error;

const STATUS_DIGITS: usize = 3;

impl Node {
    /// Like [`Self::start`]. It fails, and so does the download, once the node has sent nothing for `silence`.
    pub(super) async fn start_patiently(
        &self,
        request: RequestBuilder,
        silence: Duration,
    ) -> Result<Download, Error> {
        let mut download = self.within(silence, self.begin(request.header(HEARTBEATS_HEADER, "1"))).await?;
        download.silence = Some(silence);
        let status = match download.response.status() {
            StatusCode::ACCEPTED => download.status_after_heartbeats().await?,
            status => status,
        };
        self.judge(status, download).await
    }
}

impl Download {
    async fn status_after_heartbeats(&mut self) -> Result<StatusCode, Error> {
        let mut bytes = Vec::new();
        while bytes.len() < STATUS_DIGITS {
            let piece = self.next().await?.ok_or_else(|| self.node.unavailable("it broke the reply off"))?;
            bytes.extend(piece.iter().skip_while(|&&byte| byte == HEARTBEAT));
        }
        self.first = Some(bytes.split_off(STATUS_DIGITS).into());
        StatusCode::from_bytes(&bytes).map_err(|error| self.node.unavailable(error))
    }
}
