//! Every decoder, on mutations of what a real round sends and stores.

mod commands;
mod files;
mod proven;
mod story;
mod wire;
