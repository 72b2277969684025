//! Plans, trailers, slices, and what is said in an inquest.

use wardround_fixtures::{CurrentStudy, admit, root};
use wardround_fuzz::{Shape, fuzz};
use wardround_identity::{Digest, Role, codec};
use wardround_ledger::{BadTrailer, Command, Finding};
use wardround_plan::{Clipping, Levels, Median, Plan, Size, Words};
use wardround_protocol::*;

use crate::story::{self, STORY, examine, key};
use crate::wire::fuzz_value;

#[test]
fn no_context_gives_a_format_that_upsets_a_site() {
    let (charter, model) = (&STORY.study.charter.body, story::model());
    let words = Words::Forecast(Levels { pieces: vec![Size::at_most(1e150); 3], extra_bits: 1 });
    let clipping =
        Clipping { bound: Some(80), median: Some(Median { class: 70, position: 9 }), is_fixed: false };
    let plan = Plan { clipping, words, digits: vec![1, 0, 2], rotation: [7; 32] };
    fuzz_value("context", &[Context { plan, ..placement().context }], |context| {
        if let Ok(format) = context.format(model.layout(), charter) {
            assert!(format.body_bytes(context.weights.heaviest) < 1 << 20);
        }
    });
}

#[test]
fn no_changed_trailer_is_accepted_or_convicts_its_site() {
    let (round, format, sent) = (STORY.at_intake().round().unwrap(), STORY.format(), &STORY.uploads[0]);
    fuzz("trailer", Shape::Binary, &[sent.trailer.to_vec()], |bytes| {
        let verdict = round.proof_check(&format, &sent.upload).unwrap().verify(bytes);
        assert_eq!(verdict.is_ok(), bytes == sent.trailer);
        assert!(!matches!(verdict, Err(BadTrailer::FalseProof(_))));
        verdict.is_ok()
    });
}

#[test]
fn no_changed_evidence_of_an_honest_proof_convicts_and_no_signed_statement_upsets_a_verifier() {
    let (sent, own) = (&STORY.uploads[0], placement().own);
    let obligation = STORY.format().obligation(&sent.upload.body, own.ring_index, &own.member.dealing.body);
    let honest = obligation.read(sent.trailer.clone(), &key(0).public()).unwrap();
    let convicts = |trailer| {
        let conviction = Conviction::false_proof(admit("site-0", Role::Site, &key(0)), trailer);
        conviction.is_proved(&root().public(), &STORY.study.charter.body)
    };
    fuzz("evidence of a false proof", Shape::Binary, &[codec::encode(&honest)], |bytes| {
        codec::decode(bytes).map(|trailer| assert!(!convicts(trailer))).is_ok()
    });
    fuzz_value("statement", std::slice::from_ref(&honest.statement), |statement| {
        let body = UploadProof { statement: Digest::from(statement.digest()), ..honest.signed.body.clone() };
        if statement != honest.statement {
            assert!(convicts(Trailer { signed: key(0).sign(body), statement, ..honest.clone() }));
        }
    });
}

#[test]
fn no_changed_slice_shows_other_bytes() {
    let (words, range) = (&STORY.uploads[0].words, 1000..1300);
    fuzz("slice", Shape::Binary, &[codec::encode(&Slice::of(words, range.clone()))], |bytes| {
        let opened =
            codec::decode(bytes).ok().and_then(|it: Slice| it.open(&Digest::of(words), range.clone()));
        opened.inspect(|opened| assert_eq!(opened[..], words[1000..1300])).is_some()
    });
}

#[test]
fn no_changed_reply_convicts_its_sender_and_none_that_is_signed_again_upsets_a_node() {
    let (ledger, (sender, reply)) = (&STORY.inquest.ledger, &STORY.inquest.replies[0]);
    let Reply::Answer(full) = reply else { panic!("the site has its upload") };
    fuzz_value("reply", &[reply.clone(), Reply::Edges(full.edges.clone())], |mut reply| {
        let found = examine(ledger, sender, &reply);
        assert!(!matches!(found, Some(Command::Examined { finding: Finding::Guilty(_), .. })));
        match &mut reply {
            Reply::Answer(full) => {
                (full.answer, full.edges) =
                    (key(0).sign(full.answer.body.clone()), key(0).sign(full.edges.body.clone()));
            }
            Reply::Edges(edges) => *edges = key(0).sign(edges.body.clone()),
            Reply::Disclosure(_) => {}
        }
        examine(ledger, sender, &reply);
    });
}

/// That of the first site.
fn placement() -> Placement {
    let mut events = STORY.site_events.iter().flat_map(|(_, site_events)| &site_events.events);
    events
        .find_map(|event| if let SiteEvent::Placement(it) = event { Some(it.clone()) } else { None })
        .unwrap()
}
