// A throwaway certificate authority, for a local pool's etcd.
#pragma once

#include <filesystem>

namespace farheap::cluster {

/// Writes ca.pem; etcd.pem and etcd.key, for members on 127.0.0.1; and client.pem and client.key.
/// The authority's own key is discarded, so nothing else can ever be signed.
void write_etcd_certificates(const std::filesystem::path& folder);

}  // namespace farheap::cluster
