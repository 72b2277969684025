# Attacking
