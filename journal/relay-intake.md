# What a relay can receive
