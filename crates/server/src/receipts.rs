//! Proves, after a restore, which claims a device had when its lost writes were decided, and what
//! those writes did.
//!
//! A proof is a signature of the receipt and of one digest per claim and of all together, followed by those digests. It
//! covers only sequences that were decided, so it lets a device run nothing but a write that is lost.
//! A marker and the epoch in which the device got the receipt are two more digests to earlier versions.
//! A separator and the JSON of the effects may follow, which earlier versions take for more digests.
//! That JSON is encrypted, because it has keys that no query may select.

use std::collections::BTreeMap;

use muster_plan::{ISSUANCE_CLAIMS, JsonObject, Parameter, Value, encode_row};
use muster_protocol::{DeviceId, Receipt};

use crate::effects::Effects;

const DIGEST_SIZE: usize = 8;
const EPOCH_MARKER: [u8; DIGEST_SIZE] = *b"epoch\0\0\0";
const EFFECTS_SEPARATOR: [u8; DIGEST_SIZE] = *b"effects\0";

/// Equal on every node of a shard, and in every backup.
#[derive(Default)]
pub(crate) struct ReceiptKey([u8; 32]);

/// The claims of a receipt whose signature is valid.
pub(crate) struct ProvenClaims<'a> {
    key: &'a ReceiptKey,
    digests: &'a [u8],
    pub effects: Effects,
}

impl ReceiptKey {
    pub fn new(shard_secret: &[u8]) -> Self {
        Self(blake3::derive_key("muster receipts 1", shard_secret))
    }

    /// `claims` are the parameters of all mutations, and `values` the token's claims at the decision.
    pub fn sign_receipt(
        &self,
        receipt: &mut Receipt,
        (subject, values): (&str, &JsonObject),
        device_id: DeviceId,
        claims: &[Parameter],
        (epoch, effects): (u64, &Effects),
    ) {
        let digests = claims.iter().filter_map(|claim| {
            let value = Value::from_claim(&claim.value_type, values.get(&*claim.name)?).ok()?;
            Some(self.hash_claim(claim, &value))
        });
        let mut digests: Vec<u8> = digests
            .chain([self.hash_claim_set(values), EPOCH_MARKER, epoch.to_be_bytes()])
            .flatten()
            .collect();
        let effects_start = digests.len() + DIGEST_SIZE;
        if !effects.is_empty() {
            digests.extend(EFFECTS_SEPARATOR);
            serde_json::to_writer(&mut digests, effects).expect("serializing to a Vec cannot fail");
        }
        let signature = self.create_signature(receipt, subject, device_id, &digests);
        self.apply_keystream(
            signature.as_bytes(),
            digests.get_mut(effects_start..).unwrap_or_default(),
        );
        receipt.proof = [signature.as_bytes(), &digests[..]].concat().into();
    }

    pub fn verify_receipt<'a>(
        &'a self,
        receipt: &'a Receipt,
        subject: &str,
        device_id: DeviceId,
    ) -> Option<ProvenClaims<'a>> {
        let (signature, digests) = receipt.proof.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let separator_index =
            digests.as_chunks().0.iter().position(|candidate| *candidate == EFFECTS_SEPARATOR);
        let digests_size = separator_index.map_or(digests.len(), |index| index * DIGEST_SIZE);
        let (mut content, effects_start) = (digests.to_vec(), digests_size + DIGEST_SIZE);
        self.apply_keystream(signature, content.get_mut(effects_start..).unwrap_or_default());
        // The comparison of a `blake3::Hash` takes constant time.
        if self.create_signature(receipt, subject, device_id, &content) != *signature {
            return None;
        }
        let effects = content.get(effects_start..).map(serde_json::from_slice).transpose().ok()?;
        Some(ProvenClaims {
            key: self,
            digests: &digests[..digests_size],
            effects: effects.unwrap_or_default(),
        })
    }

    /// Encrypts or decrypts `bytes`. The signature of their plain text is a synthetic nonce.
    fn apply_keystream(&self, signature: &[u8; blake3::OUT_LEN], bytes: &mut [u8]) {
        let key = blake3::derive_key("muster receipt effects 1", &self.0);
        let mut keystream = vec![0; bytes.len()];
        blake3::Hasher::new_keyed(&key).update(signature).finalize_xof().fill(&mut keystream);
        bytes.iter_mut().zip(keystream).for_each(|(byte, mask)| *byte ^= mask);
    }

    fn create_signature(
        &self,
        receipt: &Receipt,
        subject: &str,
        device_id: DeviceId,
        digests: &[u8],
    ) -> blake3::Hash {
        let Receipt { stream_id, first_sequence, last_sequence, decided_at_us, .. } = receipt;
        let content =
            (subject, device_id, stream_id, first_sequence, last_sequence, decided_at_us, digests);
        self.hash_content(&("receipt", content))
    }

    fn hash_claim(&self, claim: &Parameter, value: &Value) -> [u8; DIGEST_SIZE] {
        let hash =
            self.hash_content(&("claim", &claim.name, encode_row(std::slice::from_ref(value))));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn hash_claim_set(&self, claims: &JsonObject) -> [u8; DIGEST_SIZE] {
        let claims = claims.iter().filter(|(name, _)| !ISSUANCE_CLAIMS.contains(&name.as_str()));
        let texts = BTreeMap::from_iter(claims.map(|(name, value)| (name, value.to_string())));
        let hash = self.hash_content(&("claim set", texts));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn hash_content(&self, content: &impl serde::Serialize) -> blake3::Hash {
        let bytes =
            postcard::to_extend(content, Vec::new()).expect("serializing to a Vec cannot fail");
        blake3::keyed_hash(&self.0, &bytes)
    }
}

impl ProvenClaims<'_> {
    /// The receipts of version 0.3.0 have none.
    pub fn get_epoch(&self) -> Option<u64> {
        let [.., marker, epoch] = self.digests.as_chunks().0 else { return None };
        (*marker == EPOCH_MARKER).then(|| u64::from_be_bytes(*epoch))
    }

    pub fn contains(&self, claim: &Parameter, value: &Value) -> bool {
        self.digests.as_chunks().0.contains(&self.key.hash_claim(claim, value))
    }

    /// Whether the token had exactly `claims`, apart from those of its issuance.
    pub fn has_claim_set(&self, claims: &JsonObject) -> bool {
        self.digests.as_chunks().0.contains(&self.key.hash_claim_set(claims))
    }
}
