//! The outline of a `.proto` file: its package, its messages, and their fields' names, types and numbers.
//!
//! These are written alike in every syntax and edition, and parsers know only some of those. The registry judges the rest.

use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{DescriptorProto, FieldDescriptorProto, FileDescriptorProto, MessageOptions};

/// Three times what `protoc` allows.
const DEPTH_MAX: usize = 100;

pub(super) fn outline(text: &str) -> Result<FileDescriptorProto, String> {
    let mut scanner = Scanner { rest: text.trim_start_matches('\u{feff}'), package: None };
    let mut top = DescriptorProto::default();
    scanner.body(&mut top, 0)?;
    if top.nested_type.is_empty() {
        return Err("it declares no message".into());
    }
    Ok(FileDescriptorProto { package: scanner.package, message_type: top.nested_type, ..Default::default() })
}

struct Scanner<'a> {
    rest: &'a str,
    package: Option<String>,
}

impl<'a> Scanner<'a> {
    /// Reads statements up to the end of a block, or at depth 0 of the file.
    fn body(&mut self, message: &mut DescriptorProto, depth: usize) -> Result<(), String> {
        if depth > DEPTH_MAX {
            return Err(format!("its messages are nested over {DEPTH_MAX} deep"));
        }
        let mut statement = Vec::new();
        loop {
            match (&statement[..], self.token()?) {
                ([], None) if depth == 0 => return Ok(()),
                ([], Some("}")) if depth > 0 => return Ok(()),
                (_, None | Some("}")) => return Err("it lacks a semicolon, or its braces do not match".into()),
                (["message", name] | ["group", name, "=", _] | [_, "group", name, "=", _], Some("{")) => {
                    let mut nested = DescriptorProto { name: Some(String::from(*name)), ..Default::default() };
                    self.body(&mut nested, depth + 1)?;
                    message.nested_type.push(nested);
                }
                (["oneof", _], Some("{")) => self.body(message, depth + 1)?,
                // Its fields are another message's, but its groups are declared here.
                (["extend", ..], Some("{")) => {
                    let own_count = message.field.len();
                    self.body(message, depth + 1)?;
                    message.field.truncate(own_count);
                }
                (_, Some("{")) => self.skip_to_closing()?,
                (["package", name @ ..], Some(";")) if depth == 0 => self.package = Some(name.concat()),
                (["option", ..], Some(";")) => {}
                ([kind @ .., name, "=", number], Some(";")) => add_field(message, kind, name, number),
                (_, Some(";")) => {}
                (_, Some("[")) => {
                    self.skip_to_closing()?;
                    continue;
                }
                (["export" | "local"], Some("message")) => {
                    statement = vec!["message"];
                    continue;
                }
                (_, Some(token)) => {
                    statement.push(token);
                    continue;
                }
            }
            statement.clear();
        }
    }

    fn skip_to_closing(&mut self) -> Result<(), String> {
        let mut open = 1usize;
        while open > 0 {
            match self.token()?.ok_or("a brace or a bracket is not closed")? {
                "{" | "[" => open += 1,
                "}" | "]" => open -= 1,
                _ => {}
            }
        }
        Ok(())
    }

    /// The next word, text in quotes, or sign.
    fn token(&mut self) -> Result<Option<&'a str>, String> {
        loop {
            self.rest = self.rest.trim_start();
            match self.rest.split_at_checked(2) {
                Some(("//", comment)) => self.rest = comment.split_once('\n').unwrap_or_default().1,
                Some(("/*", comment)) => self.rest = comment.split_once("*/").ok_or("a comment is not closed")?.1,
                _ => break,
            }
        }
        let is_in_word = |letter: char| letter.is_alphanumeric() || letter == '_';
        let length = match self.rest.chars().next() {
            None => return Ok(None),
            Some(quote @ ('"' | '\'')) => {
                let mut is_escaped = false;
                let is_end = |letter| {
                    let was_escaped = is_escaped;
                    is_escaped = !was_escaped && letter == '\\';
                    !was_escaped && letter == quote
                };
                self.rest[1..].find(is_end).ok_or("a quotation is not closed")? + 2
            }
            Some(letter) if is_in_word(letter) => self.rest.find(|it| !is_in_word(it)).unwrap_or(self.rest.len()),
            Some(sign) => sign.len_utf8(),
        };
        let (token, rest) = self.rest.split_at(length);
        self.rest = rest;
        Ok(Some(token))
    }
}

fn add_field(message: &mut DescriptorProto, kind: &[&str], name: &str, number: &str) {
    let (label, scalar) = match kind {
        ["map", "<", ..] => {
            let options = MessageOptions { map_entry: Some(true), ..Default::default() };
            message.nested_type.push(DescriptorProto { options: Some(options), ..Default::default() });
            (Label::Repeated, &[][..])
        }
        ["repeated", rest @ ..] => (Label::Repeated, rest),
        ["optional" | "required", rest @ ..] | rest => (Label::Optional, rest),
    };
    let scalar = match scalar {
        [word] if !word.contains(char::is_uppercase) => Type::from_str_name(&format!("TYPE_{}", word.to_uppercase())),
        _ => None,
    };
    let number = match number.split_at_checked(2) {
        Some(("0x" | "0X", digits)) => i32::from_str_radix(digits, 16),
        _ => i32::from_str_radix(number, if number.starts_with('0') { 8 } else { 10 }),
    };
    message.field.push(FieldDescriptorProto {
        name: Some(name.into()),
        number: number.ok(),
        label: Some(label.into()),
        r#type: scalar.map(Into::into),
        ..Default::default()
    });
}
