// What tells one pool from another. etcd and every roll carry it from the pool's first heap on.
#pragma once

#include <cstdint>
#include <string>

#include "protocol/wire.hpp"

namespace farheap::protocol {

/// Random, and never changed. Zero: none yet.
using PoolId = std::uint64_t;

/// The settings that all of a pool's coordinators share.
struct PoolHome {
  std::uint64_t secret = 0;  // A fingerprint, which no rotation changes.
  std::string etcd_prefix;

  bool operator==(const PoolHome&) const = default;
  FARHEAP_FIELDS(secret, etcd_prefix)
};

struct PoolIdentity {
  PoolId id = 0;
  PoolHome home;  // Of its latest leader.

  bool operator==(const PoolIdentity&) const = default;
  FARHEAP_FIELDS(id, home)
};

}  // namespace farheap::protocol
