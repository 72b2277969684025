//! The runbook as a page, so that each concern can link to its section on a machine without the repository.

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd, html};

const MARKDOWN: &str = include_str!("../../../../docs/runbook.md");

pub fn page() -> String {
    let mut page = String::from(
        "<!doctype html><html lang=en><meta charset=utf-8><title>Runbook · wardround</title>\
         <meta name=viewport content='width=device-width, initial-scale=1'>\
         <link rel=icon href=icon.svg><link rel=stylesheet href=style.css><body id=runbook>",
    );
    let mut events = Parser::new_ext(MARKDOWN, Options::ENABLE_TABLES).peekable();
    let mut shown = Vec::new();
    // Where the link that is open leads, if that is another of the documents. They are not served, so they are named.
    let mut elsewhere = None;
    while let Some(mut event) = events.next() {
        match (&mut event, events.peek()) {
            (Event::Start(Tag::Heading { id, .. }), Some(Event::Text(title))) => {
                *id = Some(title.to_lowercase().replace(' ', "-").replace('\'', "").into());
            }
            (Event::Start(Tag::Link { dest_url, .. }), _) if !dest_url.starts_with('#') => {
                elsewhere = Some(dest_url.split('#').next().unwrap_or_default().to_owned());
                continue;
            }
            (Event::End(TagEnd::Link), _) => {
                if let Some(file) = elsewhere.take() {
                    let path = file.strip_prefix("../").map_or(format!("docs/{file}"), String::from);
                    event = Event::Text(format!(" (in {path})").into());
                }
            }
            _ => {}
        }
        shown.push(event);
    }
    html::push_html(&mut page, shown.into_iter());
    page
}
