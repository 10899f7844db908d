//! Removes capabilities from messages. One can reach a message as any misplaced argument.

const CAPABILITY_PREFIXES: [&str; 3] = ["tk1w-", "tk1r-", "tk1v-"];
/// A word of this length that is not hexadecimal may be a capability with a damaged prefix.
const MIN_SECRET_LENGTH: usize = 40;

/// Replaces the word after a capability's prefix, and any long word that is not a public key.
pub fn redact_capabilities(message: &str) -> String {
    let is_separator = |character: char| !character.is_ascii_alphanumeric();
    let mut redacted = String::with_capacity(message.len());
    for piece in message.split_inclusive(is_separator) {
        let word = piece.trim_end_matches(is_separator);
        let follows_prefix = CAPABILITY_PREFIXES.iter().any(|prefix| redacted.ends_with(prefix));
        let is_hexadecimal = word.bytes().all(|byte| byte.is_ascii_hexdigit());
        let is_secret = (follows_prefix && !word.is_empty())
            || (word.len() >= MIN_SECRET_LENGTH && !is_hexadecimal);
        redacted.push_str(if is_secret { "<redacted>" } else { word });
        redacted.push_str(&piece[word.len()..]);
    }
    redacted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capabilities_are_removed() {
        assert_eq!(redact_capabilities("é 'tk1w-abc2' x"), "é 'tk1w-<redacted>' x");
        assert_eq!(redact_capabilities(&format!("k1w-{}", "z7".repeat(28))), "k1w-<redacted>");
    }

    #[test]
    fn public_keys_and_bare_prefixes_remain() {
        let message = format!("expected tk1w-, tk1r- or tk1v- from {}", "a1".repeat(32));
        assert_eq!(redact_capabilities(&message), message);
    }
}
