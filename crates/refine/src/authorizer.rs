//! The authorizer: one builder key may submit to one core.
//!
//! Naming the core makes a package valid on that core only, so it has only one possible report.

use coreguard_protocol::{
    AuthorizerHash, CodeHash, CoreIndex, Public, Reason, Roster, SignedMessage, SigningKey,
    WorkPackage,
    codec::{self, Decode, Encode},
};
use jam_std_common::{hash_encoded, hash_raw};
use jam_types::{Authorization, Authorizer};

use crate::{get_pvm_code_hash, is_pvm_item};

/// The authorizer's configuration. Its token is `builder`'s signature over the rest of the package.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BuilderAuthorizer {
    /// The only core on which the package is valid.
    pub core: CoreIndex,
    /// The key that signs packages.
    pub builder: Public,
}

impl BuilderAuthorizer {
    /// Returns the form in which a package names this authorizer.
    pub fn to_authorizer(self) -> Authorizer {
        Authorizer { code_hash: get_code_hash(), config: self.encode().into() }
    }

    /// Returns the hash that a schedule record lists for this authorizer's core.
    pub fn hash(self) -> AuthorizerHash {
        self.to_authorizer().hash(hash_raw)
    }

    /// Sets the authorizer and token of `package`, which must be otherwise complete.
    pub fn sign(package: &mut WorkPackage, core: CoreIndex, key: &SigningKey) {
        package.authorizer = Self { core, builder: key.public() }.to_authorizer();
        package.authorization = key.sign(&get_token_message(package)).to_vec().into();
    }

    /// Returns the authorizer that `package` names, without checking the token.
    pub fn parse(package: &WorkPackage) -> Result<Self, Reason> {
        if package.authorizer.code_hash != get_code_hash() {
            return Err(Reason::Unauthorized);
        }
        codec::decode(&package.authorizer.config).map_err(|_| Reason::Unauthorized)
    }

    /// Checks that `roster` lists this authorizer and every program of `package`.
    pub fn check_roster(self, roster: &Roster, package: &WorkPackage) -> Result<(), Reason> {
        let authorizers = roster.authorizers.get(usize::from(self.core));
        if !authorizers.is_some_and(|authorizers| authorizers.contains(&self.hash())) {
            return Err(Reason::Unauthorized);
        }
        let allows_pvm = roster.code_hashes.contains(&get_pvm_code_hash());
        let is_active = package.items.iter().all(|item| {
            roster.code_hashes.contains(&item.code_hash) || allows_pvm && is_pvm_item(item)
        });
        if is_active { Ok(()) } else { Err(Reason::UnknownCode) }
    }

    /// Checks that the token of `package` is this authorizer's signature.
    pub fn verify_token(self, package: &WorkPackage) -> Result<(), Reason> {
        let signature = codec::decode(&package.authorization).map_err(|_| Reason::Unauthorized)?;
        let claim =
            SignedMessage { signer: self.builder, message: get_token_message(package), signature };
        if claim.is_valid() { Ok(()) } else { Err(Reason::Unauthorized) }
    }
}

fn get_code_hash() -> CodeHash {
    hash_raw(b"coreguard/authorizer/builder-key/1").into()
}

fn get_token_message(package: &WorkPackage) -> Vec<u8> {
    let unsigned = WorkPackage { authorization: Authorization::new(), ..package.clone() };
    (b"coreguard_authorization", package.context.anchor, hash_encoded(&unsigned)).encode()
}
