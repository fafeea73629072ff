//! Dot-separated subjects and the patterns that filter them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::types::error::InvalidInput;
use crate::types::names::validate_text;

pub fn validate_subject(subject: &str) -> Result<(), InvalidInput> {
    validate_text("subject", subject)?;
    if subject.as_bytes().split(|&byte| byte == b'.').all(is_literal_token) {
        return Ok(());
    }
    let rule = "expected non-empty, dot-separated tokens without '*' or '>', such as orders.new";
    Err(InvalidInput::new("subject", subject, rule))
}

fn is_literal_token(token: &[u8]) -> bool {
    !token.is_empty() && !token.iter().any(|byte| matches!(byte, b'*' | b'>'))
}

/// A subject in which the token `*` matches one token, and a last token `>` one or more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct SubjectPattern(String);

impl SubjectPattern {
    /// The pattern that matches every subject.
    pub fn new_any() -> Self {
        Self(">".into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether this pattern matches every subject that `other` matches.
    pub fn covers(&self, other: &Self) -> bool {
        // No literal token equals a wildcard, so the only false match is of `*` with `>`.
        self.matches(&other.0) && (self.0.ends_with('>') || !other.0.ends_with('>'))
    }

    pub fn matches(&self, subject: &str) -> bool {
        let mut tokens = subject.split('.');
        for expected in self.0.split('.') {
            match tokens.next() {
                Some(_) if expected == ">" => return true,
                Some(token) if expected == "*" || expected == token => {}
                _ => return false,
            }
        }
        tokens.next().is_none()
    }
}

impl FromStr for SubjectPattern {
    type Err = InvalidInput;

    fn from_str(pattern: &str) -> Result<Self, InvalidInput> {
        validate_text("subject pattern", pattern)?;
        let mut tokens = pattern.rsplit('.').peekable();
        tokens.next_if_eq(&">");
        if tokens.all(|token| token == "*" || is_literal_token(token.as_bytes())) {
            return Ok(Self(pattern.into()));
        }
        let rule = "expected non-empty, dot-separated tokens, with '*' only as a whole token \
                    and '>' only as the last token";
        Err(InvalidInput::new("subject pattern", pattern, rule))
    }
}

impl TryFrom<String> for SubjectPattern {
    type Error = InvalidInput;

    fn try_from(pattern: String) -> Result<Self, InvalidInput> {
        pattern.parse()
    }
}

impl fmt::Display for SubjectPattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wildcards_match_whole_tokens() {
        for (pattern, subject, expected) in [
            ("a.b", "a.b", true),
            ("a.b", "a.bc", false),
            ("a", "a.b", false),
            ("a.*", "a.b", true),
            ("a.*", "a", false),
            ("a.*", "a.b.c", false),
            ("*.b.>", "a.b.c.d", true),
            ("a.>", "a", false),
            (">", "a", true),
        ] {
            let is_match = pattern.parse::<SubjectPattern>().unwrap().matches(subject);
            assert_eq!(is_match, expected, "pattern {pattern}, subject {subject}");
        }
    }

    #[test]
    fn pattern_covers_exactly_the_patterns_whose_subjects_it_matches() {
        let mut texts = Vec::from(["a", "b", "*", ">"].map(String::from));
        // Extends the texts of up to three tokens.
        for index in 0..4 + 16 + 64 {
            texts.extend(["a", "b", "*", ">"].map(|token| format!("{}.{token}", texts[index])));
        }
        let subjects = Vec::from_iter(texts.iter().filter(|text| validate_subject(text).is_ok()));
        let short_texts = texts.iter().filter(|text| text.split('.').count() <= 3);
        let patterns: Vec<SubjectPattern> = short_texts.flat_map(|text| text.parse()).collect();
        for outer in &patterns {
            for inner in &patterns {
                let expected =
                    subjects.iter().all(|text| !inner.matches(text) || outer.matches(text));
                assert_eq!(outer.covers(inner), expected, "{outer} and {inner}");
            }
        }
    }

    #[test]
    fn malformed_subjects_and_patterns_are_rejected() {
        for text in ["", ".", "a.", "a..b", "a b", "a\n", "a*", ">.a", "a.>.>", &"a".repeat(256)] {
            assert!(validate_subject(text).is_err(), "subject {text:?}");
            assert!(text.parse::<SubjectPattern>().is_err(), "pattern {text:?}");
        }
        assert!(validate_subject("a.*").is_err());
        assert!(validate_subject(&"a".repeat(255)).is_ok());
    }
}
