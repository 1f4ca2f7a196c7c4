//! Scenarios for the control store.

use super::Controls;
use bytes::Bytes;
use tarn_connectors::Stored;

pub async fn a_swap_needs_the_present_version(subject: &impl Controls) {
    let store = subject.connect();
    assert_eq!(store.read().await, Ok(Stored::default()));
    assert_eq!(store.swap(1, Some("early".into()), "early".into()).await, Ok(false));
    assert_eq!(store.swap(0, Some("who".into()), "how far".into()).await, Ok(true));
    assert_eq!(store.swap(0, Some("late".into()), "late".into()).await, Ok(false));
    let expected = Stored { version: 1, assignment: "who".into(), progress: "how far".into() };
    assert_eq!(subject.connect().read().await, Ok(expected));
}

pub async fn a_swap_without_an_assignment_keeps_the_last_one(subject: &impl Controls) {
    let (store, assignment) = (subject.connect(), Bytes::from(vec![7; 300_000]));
    assert_eq!(store.swap(0, Some(assignment.clone()), "first".into()).await, Ok(true));
    assert_eq!(store.swap(1, None, "second".into()).await, Ok(true));
    assert_eq!(store.read().await, Ok(Stored { version: 2, assignment, progress: "second".into() }));
}

pub async fn of_racing_swaps_exactly_one_wins(subject: &impl Controls) {
    let racers: Vec<_> = (0..8).map(|_| subject.connect()).collect();
    for version in 0..20 {
        let name = |index: usize| Bytes::from(index.to_string());
        let swaps = racers.iter().enumerate().map(|(index, racer)| racer.swap(version, Some(name(index)), name(index)));
        let outcomes = futures::future::try_join_all(swaps).await.unwrap();
        let winners: Vec<usize> = (0..racers.len()).filter(|index| outcomes[*index]).collect();
        let [winner] = winners[..] else { panic!("version {version} was won by {winners:?}") };
        let expected = Stored { version: version + 1, assignment: name(winner), progress: name(winner) };
        assert_eq!(racers[0].read().await, Ok(expected));
    }
}

pub async fn notices_replace_their_namesakes_and_come_in_order_of_name(subject: &impl Controls) {
    let store = subject.connect();
    assert_eq!(store.notices().await, Ok(Vec::new()));
    for (name, notice) in [("b", "old b"), ("aa", "aa"), ("b", "new b")] {
        store.announce(name, notice.into()).await.unwrap();
    }
    assert_eq!(subject.connect().notices().await.unwrap(), ["aa", "new b"]);
    assert_eq!(store.read().await, Ok(Stored::default()));
}

pub async fn withdrawing_a_notice_removes_no_other(subject: &impl Controls) {
    let store = subject.connect();
    for name in ["a", "aa", "b"] {
        store.announce(name, name.into()).await.unwrap();
    }
    for name in ["a", "a", "never posted"] {
        store.withdraw(name).await.unwrap();
    }
    assert_eq!(subject.connect().notices().await.unwrap(), ["aa", "b"]);
}

pub async fn a_subrecord_is_apart_from_the_record_and_from_other_subrecords(subject: &impl Controls) {
    let store = subject.connect();
    assert_eq!(store.subrecord("starts/a").swap(0, None, "offsets".into()).await, Ok(true));
    assert_eq!(subject.connect().subrecord("starts/a").read().await.unwrap().progress, "offsets");
    assert_eq!(store.subrecord("starts/b").read().await, Ok(Stored::default()));
    assert_eq!(store.read().await, Ok(Stored::default()));
}
