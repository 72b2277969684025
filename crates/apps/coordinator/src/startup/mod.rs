//! The evidence on whose data a disk holds, and on whether that disk may vote.
//!
//! [`data_folder`] and [`mod@format`] refuse a folder before it is opened. [`cluster_id`] and [`milestone`] then gather the
//! evidence for [`wardround_replica::admission::judge`], which decides. The rest are notes for a node whose ledger is
//! still empty or behind: who is [`removed`], the [`revocations`], and whether it has its models ([`stock_mark`]).

pub(crate) mod cluster_id;
pub(crate) mod data_folder;
pub(crate) mod format;
pub(crate) mod milestone;
pub(crate) mod removed;
pub(crate) mod revocations;
pub(crate) mod stock_mark;
