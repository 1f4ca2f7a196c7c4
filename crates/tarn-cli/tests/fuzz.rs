//! The command's decoders under the fuzzer, whose allocator cannot be in one binary with the command's own.

#[expect(dead_code)]
#[path = "../src/lines.rs"]
mod lines;

mod fuzz {
    use super::lines::*;
    use tarn_connectors::Message;
    use tarn_connectors::local::packed;
    use tarn_fuzz::Fuzz;

    #[test]
    fn bodies() {
        let examples = [EXAMPLE, r#"{"key_words":[1,2],"value_base64":"YQ==","offset":1}"#, r#"{"value":"\u00e9\n"}"#];
        Fuzz::new("HTTP bodies of JSON lines").examples(examples).run(|line| {
            let (mut messages, mut printed, mut again) = (Vec::new(), Vec::new(), Vec::new());
            let is_accepted = bare_value(line).is_none() && parse(line, 1, &mut messages).is_ok();
            // The same bytes as a value, which is how a reader may meet any.
            let message = Message { timestamp_ms: Some(7), ..Message::new(None, line) };
            write(&mut printed, 0, 0, message, false);
            parse(&printed, 1, &mut again).unwrap();
            assert!(packed::messages(&again).eq([message]));
            is_accepted
        });
    }
}
