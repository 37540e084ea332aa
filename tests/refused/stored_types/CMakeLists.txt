farheap_refuses("FARHEAP_ENUM.*AsBytes" PLAIN_ENUM ENUM_BEHIND_POINTERS ENUM_BEHIND_VOUCHED_CLASS
                ENUM_WITH_UNUSED_CODEC)
farheap_refuses("kFarheapFields.*AsBytes" PRIVATE_FIELDS DERIVED_STRUCT ADDRESS_IN_UNION)
farheap_refuses("cannot see the names" BIT_FIELDS)
farheap_refuses("only declared" INCOMPLETE_TARGET)
farheap_refuses("for_each_owned" HIDDEN_OWNER)
