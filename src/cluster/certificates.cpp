#include "cluster/certificates.hpp"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <initializer_list>
#include <memory>
#include <string>
#include <utility>

#include "base/random_id.hpp"
#include "farheap/errors.hpp"
#include "transport/openssl.hpp"

namespace farheap::cluster {
namespace {

namespace fs = std::filesystem;

constexpr long kDaySeconds = 24L * 60 * 60;

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;
using Extensions = std::initializer_list<std::pair<int, const char*>>;

struct Holder {
  Owned<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  Owned<X509> certificate{X509_new(), X509_free};
};

void require(bool succeeded) {
  if (!succeeded) throw Error("OpenSSL could not make the certificates for etcd");
}

void certify(const Holder& holder, const char* name, const Holder& issuer, Extensions extensions) {
  X509* certificate = holder.certificate.get();
  require(certificate != nullptr && holder.key != nullptr);
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), random_id());
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kDaySeconds);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3650 * kDaySeconds);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "O", MBSTRING_ASC,
                             transport::as_unsigned(name), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));
  X509_set_pubkey(certificate, holder.key.get());
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, nullptr, id, value),
                                          X509_EXTENSION_free);
    require(extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  require(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
}

Owned<BIO> create(const fs::path& path) {
  Owned<BIO> file(BIO_new_file(path.c_str(), "w"), BIO_free_all);
  require(file != nullptr);
  fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
  return file;
}

void issue(const fs::path& folder, const std::string& name, const Holder& authority,
           Extensions extensions) {
  const Holder holder;
  certify(holder, name.c_str(), authority, extensions);
  require(PEM_write_bio_X509(create(folder / (name + ".pem")).get(), holder.certificate.get()) ==
          1);
  require(PEM_write_bio_PrivateKey(create(folder / (name + ".key")).get(), holder.key.get(),
                                   nullptr, nullptr, 0, nullptr, nullptr) == 1);
}

}  // namespace

void write_etcd_certificates(const fs::path& folder) {
  const Holder authority;
  certify(authority, "farheap local pool", authority,
          {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}});
  require(PEM_write_bio_X509(create(folder / "ca.pem").get(), authority.certificate.get()) == 1);
  // etcd's gateway dials etcd itself with the member's certificate, as a client.
  issue(folder, "etcd", authority,
        {{NID_subject_alt_name, "IP:127.0.0.1"}, {NID_ext_key_usage, "serverAuth,clientAuth"}});
  issue(folder, "client", authority, {{NID_ext_key_usage, "clientAuth"}});
}

}  // namespace farheap::cluster
